"""Shared by the scripts beside it. They run from the root of a built checkout."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time

NIGHTJAR = os.path.abspath("build/nightjar")
PACKAGE = os.path.abspath("build/python")
CONTROL = "--control" in sys.argv
ENV = dict(
    os.environ,
    PYTHONPATH=PACKAGE,
    AWS_EC2_METADATA_DISABLED="true",
    PYTHONDONTWRITEBYTECODE="1",
    OPENBLAS_NUM_THREADS="1",
)
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
sys.path.insert(0, PACKAGE)

COUNTER = '[[matrix]]\nname = "n"\nsize = 64\nrule = "count"\n'


def end(code, text):
    print(text)
    sys.exit(code)


@contextlib.contextmanager
def scratch():
    before = os.getcwd()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            yield folder
        finally:
            os.chdir(before)


def write(name, text):
    with open(name, "wb" if isinstance(text, bytes) else "w") as file:
        file.write(text)


class Result:
    def __init__(self, code, out, err, seconds):
        self.code, self.out, self.err, self.seconds = code, out, err, seconds
        self.last = (err.strip().splitlines() or [""])[-1][:300]


def nightjar(*words, limit=120):
    """`code` is None if the command had not ended within `limit` seconds."""
    began = time.time()
    child = subprocess.Popen(
        [NIGHTJAR, *map(str, words)],
        env=ENV,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        errors="replace",
    )
    try:
        out, err = child.communicate(timeout=limit)
        code = child.returncode
    except subprocess.TimeoutExpired:
        child.send_signal(signal.SIGKILL)
        out, err = child.communicate()
        code = None
        time.sleep(1)
    return Result(code, out, err, time.time() - began)


def must(*words):
    result = nightjar(*words)
    if result.code != 0:
        end(2, f"could not judge: nightjar {words[0]} gave {result.code}: {result.last}")
    return result


def run_worker(code, *options, limit=120, job="job.toml"):
    write("worker.py", code)
    return nightjar("run", job, *options, "--", "/usr/bin/python3", "worker.py", limit=limit)


def dump(model):
    lines = nightjar("dump", model).out.splitlines()
    return {(int(w[0]), int(w[1])): [float(x) for x in w[2:]] for w in map(str.split, lines)}


def numbered_rows(name, count):
    """LIBSVM rows whose only value is the row's number, from 1."""
    write(name, "".join(f"{i % 2} 1:{i}\n" for i in range(1, count + 1)))
