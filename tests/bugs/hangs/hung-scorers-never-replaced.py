#!/usr/bin/python3
"""Three workers each get one read of the held-out files that never returns. One is replaced, and the job then waits for ever for the other two.

Storage is sound for every later read. --control: only one read hangs. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, hangs = rig.begin(200), 1 if "--control" in sys.argv else 3
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV) | rig.faulty_storage()
rig.call(
    rig.NIGHTJAR,
    "generate",
    "clicks",
    "--out",
    folder / "logs",
    "--rows",
    200000,
    "--test-rows",
    60000,
)
for n in range(hangs):
    (folder / f"hang-read.worker.{n}").write_text("/logs/test 0")
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "train",
        "--data",
        folder / "logs/train",
        "--eval",
        folder / "logs/test",
        "--format",
        "criteo",
        "--workers",
        "12",
        "--out",
        folder / "model",
        "--state",
        folder / "state",
    ],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def taken():
    return len(list(folder.glob("*.taken")))


if not rig.wait_for(lambda: taken() == hangs, 40):
    rig.give_up(f"{taken()} of {hangs} reads hung")
began = rig.clock()
rig.wait_for(lambda: job.poll() is not None, 100)
status = rig.ask_status(env, "--state", folder / "state") or {}
rig.conclude(
    job.poll() != 0,
    f"{hangs} reads hung; exit code {job.poll()} after {rig.clock() - began:.0f} s; replaced: {rig.replacements(status)}; "
    f"status: {status.get('state')}, {status.get('explanation')!r}",
)
