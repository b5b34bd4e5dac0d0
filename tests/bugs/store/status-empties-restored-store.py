#!/usr/bin/python3
"""A local job dies with all its processes, as in a power cut. Its state folder is replaced by an exact
copy while `status` is polled. The job must resume from the copy. --control polls nothing."""

import os
import shutil
import signal
import time

import rig
from rig import CONTROL, CannotJudge, main


def case():
    rig.days(1, 30000)
    command = [
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        "--state",
        "state",
        "--workers",
        2,
        "--step-rows",
        8,
    ]
    rig.start(*command)
    rig.await_rows("state")
    # In its own namespace, all that started after this script is the job's.
    ours = [pid for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if pid > os.getpid()]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        rig.signal_all(sorted(ours, reverse=True), number)
    time.sleep(0.5)
    shutil.copytree(rig.path("state"), rig.path("backup"))
    log = rig.path("state/store/store.sqlite-wal")
    if not os.path.exists(log):
        raise CannotJudge("the store left no log")
    shutil.copytree(rig.path("backup"), rig.path("copy"))
    for swap in range(1, 2 if CONTROL else 30):
        written = os.stat(log[:-4]).st_mtime_ns
        status = None if CONTROL else rig.start("status", "--state", "state")
        while status and status.code is None and os.stat(log[:-4]).st_mtime_ns == written:
            pass  # The swap is timed to fall where `status` closes the store.
        os.rename(rig.path("state"), rig.path("old"))
        os.rename(rig.path("copy"), rig.path("state"))
        if status:
            status.wait()
        shutil.rmtree(rig.path("old"))
        shutil.copytree(rig.path("backup"), rig.path("copy"))
        if status and not os.path.exists(log):
            again = rig.run(*command)
            if again.code != 0:
                return (
                    True,
                    f"after swap {swap}, the same command exits {again.code}: {again.last[:200]}",
                )
            if "Resuming" not in again.err:
                return True, f"after swap {swap}, the job starts from nothing"
            shutil.rmtree(rig.path("model"))
            shutil.rmtree(rig.path("state"))
            shutil.copytree(rig.path("backup"), rig.path("state"))
        if time.monotonic() > END:
            break
    again = rig.must(*command)
    return False, f"the job resumed after {swap} swaps"


END = time.monotonic() + 110
main(case)
