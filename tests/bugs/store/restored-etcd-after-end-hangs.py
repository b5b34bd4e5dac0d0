#!/usr/bin/python3
"""etcd is lost just as a job is cancelled, and restored from a snapshot of the running job. The job must stop by name.
It hangs as `running`. --control: etcd is lost 3 s later. It depends on timing: one pass does not clear it."""

import signal
import time

from rig import CONTROL, Etcd, end, must, start, status, stop, until, wait_for

must("generate", "clicks", "--out", "logs", "--rows", 100000, "--test-rows", 1000)
etcd = Etcd()
etcd.agents(3)
store = ["--store", etcd.url]
train = "train --data logs/train --format criteo --model count --workers 3 --step-rows 100 --epochs 100".split()
began = time.time()
for number in range(100):
    job = start(*train, "--out", f"m{number}", "--agents", 3, *store)
    until(
        lambda: (now := status(*store)).get("state") == "running" and now["rows_trained"],
        30,
        "training",
        every=0.05,
    )
    stop(job, signal.SIGKILL)
    etcd.save(f"snapshot{number}")
    time.sleep(1.5)
    cancel = start("cancel", *store)
    # The master tells the agents of the end before they have read it in the store.
    until(
        lambda cancel=cancel: (
            "cancel" in status(*store).get("state", "") or cancel.poll() is not None
        ),
        20,
        "end",
        every=0,
    )
    if CONTROL:
        time.sleep(3)
    etcd.members[0].kill()
    stop(cancel, signal.SIGKILL)
    etcd.restore(f"snapshot{number}")
    if not wait_for(lambda: status(*store).get("state") in ("failed", "cancelled"), 32, every=0.3):
        now = wait_for(lambda: status(*store), 8) or {}
        end(
            1,
            f"32 s after restore {number + 1} the job is {now.get('state')}: {now.get('explanation')}",
        )
    if time.time() - began > 20:
        end(0, f"each of {number + 1} restored stores stopped its job")
