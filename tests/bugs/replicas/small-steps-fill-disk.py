#!/usr/bin/python3
"""Small steps must not let a replica's log outgrow --snapshot-bytes many times over.

One custom worker pulls and pushes one key a step. The model is one row. sizing.md allows a log of
about 400 MiB where --snapshot-bytes is 256 MiB; this script allows three times the setting.
--control pushes 2,000 keys a step, which is far more data.
"""

import glob
import os
import subprocess
import sys
import tempfile
import time

from rig import NIGHTJAR, end

LIMIT = 2 << 20
WORKER = """
import os, sys, numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(int(sys.argv[1]), dtype=np.uint64))
ones = np.ones(len(keys), np.int64)
while not task.retired and (task.redo(task.step) or not os.path.exists(sys.argv[2])):
    task.pull([keys]).wait()
    task.push(keys, ones)
    task.commit()
task.finish()
"""


def largest_log(state):
    sizes = {}
    for path in glob.glob(state + "/servers/*/*/shard-*.log-*"):
        try:
            replica = path.rsplit(".log-", 1)[0]
            sizes[replica] = sizes.get(replica, 0) + os.stat(path).st_blocks * 512
        except FileNotFoundError:
            pass
    return max(sizes.values(), default=0)


with tempfile.TemporaryDirectory() as d:
    open(d + "/job.toml", "w").write("[[matrix]]\nname='n'\nrule='count'\nsize=2000\n")
    job = subprocess.Popen(
        [
            NIGHTJAR,
            "run",
            d + "/job.toml",
            "--workers",
            "1",
            "--servers",
            "2",
            "--staleness",
            "0",
            "--snapshot-bytes",
            str(LIMIT),
            "--out",
            d + "/m",
            "--state",
            d + "/s",
            "--",
            "/usr/bin/python3",
            "-c",
            WORKER,
            "2000" if "--control" in sys.argv else "1",
            d + "/stop",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        peak, drops, last, deadline = 0, 0, 0, time.time() + 120
        while time.time() < deadline and job.poll() is None and drops < 2 and peak < 40 * LIMIT:
            time.sleep(0.2)
            size = largest_log(d + "/s")
            peak, drops, last = max(peak, size), drops + (size < last - LIMIT // 8), size
        snapshots = len(glob.glob(d + "/s/servers/*/*/shard-*.snapshot"))
        open(d + "/stop", "w").close()
        code = job.wait(40)
    finally:
        job.kill()
print(
    f"with --snapshot-bytes of 2 MiB one replica's log reached {peak / 2**20:.0f} MiB "
    f"({peak / LIMIT:.1f} times), with {snapshots} snapshots on disk; exit {code}"
)
end(1 if peak > 3 * LIMIT else 0 if code == 0 and snapshots else 2)
