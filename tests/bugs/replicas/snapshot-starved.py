#!/usr/bin/python3
"""Under overload, every replica must still get its snapshots, and its log stay bounded.

Custom workers fill an embedding table once, then push a dense layer's gradient in every step.
sizing.md allows a log of two or three times a snapshot; this script allows six.
--control sends small steps and waits for each, so that the disks keep up.
"""

import glob
import os
import subprocess
import sys
import tempfile
import time

from rig import NIGHTJAR, end

WORKER = """
import os, sys, numpy as np, nightjar
task = nightjar.join()
def push(matrix, keys):
    task.push(task.route(matrix, keys), np.ones((len(keys), 256), np.float32))
dense = task.route(1, np.arange(int(sys.argv[1]), dtype=np.uint64))
gradient = np.ones((len(dense), 256), np.float32)
while not task.retired and (task.redo(task.step) or not os.path.exists(sys.argv[2])):
    if task.step < 10:
        push(0, np.arange(task.step, 100000, 10, dtype=np.uint64))
    else:
        task.push(dense, gradient)
    step = task.commit()
    if len(dense) < 16384:
        task.wait_until_saved(step)
task.finish()
"""
JOB = """
[[matrix]]
name = "embeddings"
size = 100000
width = 256
[[matrix]]
name = "layer"
size = 16384
width = 256
"""
SNAPSHOT = (100000 + 16384) * 1024 // 2


def measure(state, logs, snapshots):
    sizes = {}
    for path in glob.glob(state + "/servers/*/*/shard-*"):
        replica = "server " + "/".join(path.split("/")[-2:]).split(".")[0]
        try:
            info = os.stat(path)
        except FileNotFoundError:
            continue
        if ".log-" in path:
            sizes[replica] = sizes.get(replica, 0) + info.st_size
        elif path.endswith(".snapshot"):
            snapshots.setdefault(replica, set()).add(info.st_mtime_ns)
    for replica, size in sizes.items():
        logs[replica] = max(logs.get(replica, 0), size)


with tempfile.TemporaryDirectory() as d:
    open(d + "/job.toml", "w").write(JOB)
    job = subprocess.Popen(
        [
            NIGHTJAR,
            "run",
            d + "/job.toml",
            "--workers",
            "1",
            "--servers",
            "2",
            "--snapshot-bytes",
            str(64 << 20),
            "--out",
            d + "/m",
            "--state",
            d + "/s",
            "--",
            "/usr/bin/python3",
            "-c",
            WORKER,
            "512" if "--control" in sys.argv else "16384",
            d + "/stop",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    logs, snapshots, deadline = {}, {}, time.time() + 120
    try:
        while (
            time.time() < deadline
            and job.poll() is None
            and max(logs.values(), default=0) < 15 * SNAPSHOT
        ):
            time.sleep(0.1)
            measure(d + "/s", logs, snapshots)
            if len(snapshots) == 4 and min(map(len, snapshots.values())) >= 4:
                break
        open(d + "/stop", "w").close()
        code = job.wait(50)
    finally:
        job.kill()
for replica in sorted(logs):
    print(
        f"{replica}: {len(snapshots.get(replica, ()))} snapshots, log of up to {logs[replica] >> 20} MiB"
    )
worst = max(logs.values(), default=0) / SNAPSHOT
print(f"the largest log was {worst:.1f} times its snapshot of {SNAPSHOT >> 20} MiB; exit {code}")
end(1 if worst > 6 else 0 if code == 0 and len(snapshots) == 4 else 2)
