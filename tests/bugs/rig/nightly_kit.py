"""Shared code of scripts that run nights of training against build/nightjar."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile

import numpy as np

NIGHTJAR = os.path.abspath("build/nightjar")
CONTROL = "--control" in sys.argv


def give_up(kind, error, trace):
    """An error in the script itself must not look like the fault that it looks for."""
    sys.__excepthook__(kind, error, trace)
    print(f"could not judge: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = give_up


@contextlib.contextmanager
def scratch():
    """Works in a temporary folder, and removes it."""
    folder, before = tempfile.mkdtemp(prefix="nights-"), os.getcwd()
    os.chdir(folder)
    try:
        yield folder
    finally:
        os.chdir(before)
        shutil.rmtree(folder, ignore_errors=True)


def run(*words, timeout=170):
    env = dict(os.environ, AWS_EC2_METADATA_DISABLED="true")
    return subprocess.run(
        [NIGHTJAR, *map(str, words)], capture_output=True, text=True, timeout=timeout, env=env
    )


def said(result):
    return " | ".join((result.stderr.strip().splitlines() or [""])[-3:])


def must(*words):
    """Runs a command that has to succeed for the script to judge anything."""
    result = run(*words)
    if result.returncode != 0:
        end(2, f"could not judge: {words[0]} exited {result.returncode}: {said(result)}")
    return result


def end(code, line):
    print(line)
    sys.exit(code)


def report(model):
    with open(os.path.join(model, "report.json")) as file:
        return json.load(file)


def write_csv(path, columns, header=True):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    texts = [list(map(str, np.asarray(values).tolist())) for values in columns.values()]
    lines = [",".join(columns)] if header else []
    text = "\n".join(lines + list(map(",".join, zip(*texts, strict=False)))) + "\n"
    if path.endswith(".gz"):
        import gzip

        with gzip.open(path, "wt", compresslevel=1) as file:
            file.write(text)
    else:
        with open(path, "w") as file:
            file.write(text)


def named(prefix, numbers):
    return [f"{prefix}{number}" for number in np.asarray(numbers).tolist()]


def predict(model, data, *more):
    return np.array(must("predict", model, "--data", data, *more).stdout.split(), float)


def sigmoid(x):
    return 1 / (1 + np.exp(-x))


def clicks(rng, margins):
    return (rng.random(len(margins)) < sigmoid(margins)).astype(int)


def log_loss(labels, chances):
    chances = np.clip(chances, 1e-9, 1 - 1e-9)
    return float(-np.mean(labels * np.log(chances) + (1 - labels) * np.log(1 - chances)))


def free_port():
    import socket

    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@contextlib.contextmanager
def cluster(agents=3):
    """Runs etcd and agents on loopback, and gives the options that submit to them."""
    import time
    import urllib.request

    if not shutil.which("etcd"):
        end(2, "could not judge: etcd is not installed")
    client, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    quiet = dict(
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=dict(os.environ, AWS_EC2_METADATA_DISABLED="true"),
    )
    started = [
        subprocess.Popen(
            [
                "etcd",
                "--data-dir",
                "etcd",
                "--listen-client-urls",
                client,
                "--advertise-client-urls",
                client,
                "--listen-peer-urls",
                peer,
                "--initial-advertise-peer-urls",
                peer,
                "--initial-cluster",
                "default=" + peer,
            ],
            **quiet,
        )
    ]
    try:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(100):
            with contextlib.suppress(OSError):
                if b"true" in direct.open(client + "/health", timeout=2).read():
                    break
            time.sleep(0.2)
        where = [
            "--store",
            client.replace("http", "etcd"),
            "--secret-file",
            os.path.abspath("secret"),
        ]
        for number in range(agents):
            started.append(
                subprocess.Popen(
                    [
                        NIGHTJAR,
                        "agent",
                        *where,
                        "--state",
                        f"agent{number}",
                        "--drain-seconds",
                        "1",
                    ],
                    **quiet,
                )
            )
            time.sleep(1 if number == 0 else 0)
        yield where + ["--agents", agents]
    finally:
        for process in reversed(started):
            process.terminate()
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                process.kill()
