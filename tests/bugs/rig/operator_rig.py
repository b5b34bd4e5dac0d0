"""Shared by the scripts beside it: temporary folders, an etcd, agents, and verdicts."""

import atexit
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request

NJ = os.path.abspath("build/nightjar")
CONTROL = "--control" in sys.argv
TOP = tempfile.mkdtemp(prefix="nightjar-case-")
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    ETCDCTL_API="3",
    HOME=TOP,
    NIGHTJAR_SECRET_FILE=TOP + "/secret",
)
os.chdir(TOP)
STARTED = []


@atexit.register
def clean():
    for process in STARTED:
        if process.poll() is None:
            process.kill()
            process.wait()
    time.sleep(0.3)
    shutil.rmtree(TOP, ignore_errors=True)


def verdict(code, text):
    print(text, flush=True)
    sys.exit(code)


def unexpected(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    print(f"could not judge: {error!r}", flush=True)
    clean()
    os._exit(2)


sys.excepthook = unexpected
signal.signal(signal.SIGTERM, lambda *_: verdict(2, "could not judge: terminated"))


def run(*words, program=None, timeout=150, need=False):
    """Returns the finished process; `said` is all of its output."""
    done = subprocess.run(
        [program or NJ, *map(str, words)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        stdin=subprocess.DEVNULL,
    )
    done.said = (done.stdout + done.stderr).strip()
    done.last = (done.stderr.strip() or done.stdout.strip() or " ").splitlines()[-1]
    if need and done.returncode != 0:
        verdict(2, f"could not judge: {words[0]} exited {done.returncode}: {done.last}")
    return done


def start(*words, program=None, log="log"):
    with open(log, "ab") as out:
        STARTED.append(
            subprocess.Popen(
                [program or NJ, *map(str, words)], stdout=out, stderr=out, stdin=subprocess.DEVNULL
            )
        )
    return STARTED[-1]


def stop(process, how=signal.SIGINT):
    process.send_signal(how)
    return process.wait(60)


def until(test, seconds, pause=0.05):
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(pause)
    return None


def must(test, seconds, what, pause=0.05):
    return until(test, seconds, pause) or verdict(2, f"could not judge: no {what} in {seconds} s")


def status(*where, program=None):
    done = run("status", "--json", *where, program=program)
    return json.loads(done.stdout) if done.returncode == 0 else {}


def report(model):
    with open(model + "/report.json") as file:
        return json.load(file)


def nights(count, rows):
    """Writes logs/1 ... logs/COUNT from one planted model."""
    for day in range(count):
        run(
            "generate",
            "clicks",
            "--out",
            f"logs/{day + 1}",
            "--rows",
            rows * count,
            "--files",
            count,
            "--test-rows",
            20000,
            "--first-file",
            day,
            "--last-file",
            day,
            need=True,
        )


def free_port():
    for _ in range(1000):
        port = random.randrange(27000, 28000)
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                return port
    verdict(2, "could not judge: no free port")


class Etcd:
    def __init__(self):
        self.port = self.peer = free_port()
        while self.peer == self.port:
            self.peer = free_port()
        self.url = f"etcd://127.0.0.1:{self.port}"
        self.client = f"http://127.0.0.1:{self.port}"
        peer = f"http://127.0.0.1:{self.peer}"
        self.member = [
            "--name",
            "e",
            "--data-dir",
            "etcd",
            "--initial-cluster",
            "e=" + peer,
            "--initial-advertise-peer-urls",
            peer,
        ]
        self.start()

    def healthy(self):
        try:
            return b"true" in urllib.request.urlopen(self.client + "/health", timeout=2).read()
        except OSError:
            return False

    def start(self):
        self.process = start(
            *self.member,
            "--listen-peer-urls",
            f"http://127.0.0.1:{self.peer}",
            "--listen-client-urls",
            self.client,
            "--advertise-client-urls",
            self.client,
            program="etcd",
            log="etcd.log",
        )
        must(self.healthy, 30, "etcd")

    def save(self, name):
        run("--endpoints", self.client, "snapshot", "save", name, program="etcdctl", need=True)

    def restore(self, name):
        """Without a name, etcd comes back empty."""
        stop(self.process, signal.SIGKILL)
        shutil.rmtree("etcd")
        if name:
            run("snapshot", "restore", name, *self.member, program="etcdctl", need=True)
        self.start()

    def agent(self, folder, *more, program=None):
        return start(
            "agent",
            "--store",
            self.url,
            "--state",
            folder,
            "--cores",
            1,
            *more,
            program=program,
            log=folder + ".log",
        )

    def agents(self, count, *more, program=None):
        first = self.agent("a0", *more, program=program)
        must(lambda: os.path.exists("secret"), 10, "secret")
        return [first] + [self.agent(f"a{i}", *more, program=program) for i in range(1, count)]
