#!/usr/bin/python3
"""Custom workers each commit legal steps of 48 MB for each shard, at the same moment. The table is 96 MB.
A server's peak memory must not grow with the number of workers. --control uses steps of 1 MB."""

import os
import time

import rig
from rig import CONTROL, CannotJudge, main

WORKER = """
import os, sys, time, numpy as np, nightjar
folder, rows, workers = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
task = nightjar.join()
keys = task.route(0, np.arange(rows, dtype=np.uint64))
while task.step < 2:
    task.push(keys, np.ones((rows, 240), np.float32))
    open(f"{folder}/{task.step}-{task.id}", "w").close()
    end = time.time() + 4
    while len(os.listdir(folder)) < workers * (task.step + 1) and time.time() < end:
        time.sleep(0.02)
    task.wait_until_saved(task.commit())
task.finish()
"""


def peak(workers):
    os.makedirs(rig.path(f"ready{workers}"))
    p = rig.start(
        "run",
        "job.toml",
        "--out",
        f"model{workers}",
        "--state",
        f"state{workers}",
        "--workers",
        workers,
        "--servers",
        2,
        "--",
        "/usr/bin/python3",
        "worker.py",
        rig.path(f"ready{workers}"),
        2000 if CONTROL else 100000,
        workers,
    )
    most, servers, end = 0, [], time.monotonic() + 80
    while p.code is None and time.monotonic() < end:
        if not servers or not all(servers):
            servers = [
                s.get("pid")
                for s in (rig.ask("status", f"state{workers}") or {}).get("servers", [])
            ]
        for pid in filter(None, servers):
            try:
                most = max(
                    most,
                    int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) // 1024,
                )
            except (OSError, IndexError):
                pass
        time.sleep(0.05)
    if p.code != 0 or not most:
        raise CannotJudge(f"exit {p.code}: {p.last}")
    return most


def case():
    with open(rig.path("worker.py"), "w") as f:
        f.write(WORKER)
    with open(rig.path("job.toml"), "w") as f:
        f.write('[[matrix]]\nname = "m"\nsize = 100000\nwidth = 240\n')
    few, many = peak(4), peak(20)
    return many - few > 400, f"a server's peak: {few} MiB with 4 workers, {many} MiB with 20"


main(case)
