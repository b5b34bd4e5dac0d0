"""Runs build/nightjar in a temporary folder, and reads its answers."""

import atexit
import collections
import json
import os
import shutil
import subprocess
import sys
import tempfile

ROOT = os.getcwd()
NIGHTJAR = os.path.join(ROOT, "build", "nightjar")
CONTROL = "--control" in sys.argv
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def finish(code, line):
    print(line)
    sys.exit(code)


def need_pyarrow():
    """Call first. Runs the script again under the checkout's Python if this one lacks pyarrow."""
    try:
        import pyarrow  # noqa: F401
    except ImportError:
        other = os.path.join(ROOT, ".tools", "pyarrow", "bin", "python")
        if not os.path.exists(other) or "JOBS_AGAIN" in os.environ:
            finish(2, "no Python with pyarrow")
        os.execve(other, [other, "-B"] + sys.argv, dict(os.environ, JOBS_AGAIN="1"))


def enter_folder():
    if not os.path.exists(NIGHTJAR):
        finish(2, "run this from the root of a built checkout")
    folder = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    os.chdir(folder)


def run(*arguments):
    return subprocess.run(
        [NIGHTJAR, *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=150,
    )


def train(*arguments):
    """The exit code, the report (empty if there is none) and the last line of the messages."""
    done = run("train", "--json", *arguments)
    try:
        report = json.loads(done.stdout)
    except ValueError:
        report = {}
    return done.returncode, report, (done.stderr.strip().splitlines() or [""])[-1]


def _mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def key(column, value):
    """A category's feature, by docs/reference/schema.md."""
    state = 0
    for data in (column.encode(), value.encode()):
        for at in range(0, max(len(data), 1), 8):
            state = _mix(state ^ int.from_bytes(data[at : at + 8], "little"))
    return state


def counts(model):
    """What a `count` model holds, by feature."""
    found = collections.Counter()
    for line in run("dump", model).stdout.splitlines():
        _, feature, count = line.split("\t")
        found[int(feature)] += int(count)
    return found


def write_csv(path, header, rows, mode="w"):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, mode) as file:
        for row in ([header] if header else []) + list(rows):
            file.write(",".join(map(str, row)) + "\n")
