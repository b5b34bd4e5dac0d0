#!/usr/bin/python3
"""Storage stops answering, and meanwhile the master pauses three times for long enough to be replaced.
Each deposed master must exit when it wakes, although its question to storage is unanswered. Otherwise
they use up the machine's --ports. In the control storage answers.
"""

import signal
import time
from pathlib import Path

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
storage, store = rig.S3(), rig.Etcd().url
rig.agents(store, 3)
options = ["--store", store, "--workers", 2, "--step-rows", 20, "--out", "s3://bucket/model"]
rig.start("train", *chains.write_night(300_000), *options)
master = chains.await_training(store)["master"]["pid"]
if not rig.CONTROL:
    storage.hook = lambda request, serve: time.sleep(200)

deposed = []
for _ in range(3):
    deposed.append(master)
    rig.signal_all([master], signal.SIGSTOP)
    now = chains.await_training(store, "a master", lambda now: now["master"]["pid"] not in deposed)
    rig.signal_all([master], signal.SIGCONT)
    master = now["master"]["pid"]


def lingering():
    return [pid for pid in deposed if Path(f"/proc/{pid}").exists()]


rig.wait_for(lambda: not lingering(), 15)
rig.conclude(lingering(), f"{len(lingering())} of 3 deposed masters still run")
