#!/usr/bin/python3
"""Every step of one custom worker takes 12 s, which the job has seen twice. Then the master is killed. Its successor has forgotten that, and replaces the healthy worker as hung, three times in a row.

--control: the master is left alone. Needs root, for private namespaces.
"""

import os
import signal
import subprocess
import sys
import time

import rig

folder, control = rig.begin(200), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
toml, worker = rig.ticking_job(folder)
(folder / "worker.py").write_text("""
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while True:
    task.pull([keys]).wait()
    if task.id == 0:
        with open(os.environ["WORK"] + "/steps", "a") as out:
            print(task.attempt, file=out)
        end = time.monotonic() + 12
        while time.monotonic() < end:
            pass
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
""")
where, record = ["--state", folder / "state"], folder / "steps"
record.touch()
subprocess.Popen(
    [rig.NIGHTJAR, "run", toml, "--workers", "3", "--servers", "3", "--out", folder / "model"]
    + [*where, "--", *worker],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def begun():
    """The attempt of each step that task 0 has begun."""
    return record.read_text().split()


def status():
    return rig.wait_for(lambda: rig.ask_status(env, *where), 30) or rig.give_up("no status")


if not rig.wait_for(lambda: len(begun()) >= 3 and len(set(begun()[-3:])) == 1, 100):
    rig.give_up("no attempt finished two steps")
before, steps, began = status(), len(begun()), rig.clock()
if not control:
    os.kill(before["master"]["pid"], signal.SIGKILL)
if not rig.wait_for(lambda: len(begun()) > steps and len(set(begun()[-2:])) == 1, 80):
    rig.give_up("task 0 does not go on")
waited = rig.clock() - began
time.sleep(1)
hung = [
    e["detail"] for e in status()["timeline"][len(before["timeline"]) :] if e["cause"] == "hung"
]
rig.conclude(bool(hung), f"task 0 finished its step after {waited:.0f} s; replaced as hung: {hung}")
