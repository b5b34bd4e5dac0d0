#!/usr/bin/python3
"""A local job of 400 workers and 32 servers has two cores. For 40 s of training
nobody may be replaced, and status must show new rows at least every 30 s. --control: 4 workers."""

import os
import subprocess
import sys
import time

import rig

folder, control = rig.begin(300), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
rig.call(
    rig.NIGHTJAR, "generate", "clicks", "--rows", 400000, "--files", 16, "--out", folder / "logs"
)
env = dict(rig.ENV)
cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
options = ["--data", folder / "logs/train", "--format", "criteo", "--epochs", 1000, "--servers", 32]
options += ["--workers", 4 if control else 400, "--out", folder / "model", "--state", folder / "s"]
subprocess.Popen(
    list(map(str, ["taskset", "-c", cores, rig.NIGHTJAR, "train", *options])),
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def ask():
    return rig.ask_status(env, "--state", folder / "s")


last = rig.wait_for(lambda: (s := ask()) and s["rows_trained"] and s, 150, 0.5)
last or rig.conclude(True, "no row was trained in 150 s")
began = moved = rig.clock()
longest = 0
while moved < began + 40 and longest < 30:
    if (status := ask()) and status["rows_trained"] > last["rows_trained"]:
        last, moved = status, rig.clock()
    longest = max(longest, rig.clock() - moved)
    time.sleep(0.5)
rig.conclude(
    longest >= 30 or last["attempts_replaced"] > 0,
    f"the longest stall was {longest:.0f} s; {last['attempts_replaced']} were replaced",
)
