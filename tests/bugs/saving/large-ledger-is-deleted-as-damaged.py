#!/usr/bin/python3
"""LOSS. A `deep` job on 3 million shuffled rows of 60 dates is interrupted with Ctrl-C when it has trained them all.
The same command then finds "all copies of shard 0 are gone", and trains every row again. No file was harmed: each of
the three servers has taken its own sound snapshot for damaged, and deleted it. A power cut or a suspension would do
the same.

Where rows have a date but no time of day, the job counts each level cell for each split and output, at 48 bytes and
without a cap, in shard 0's ledger. The ledger is one record of the snapshot. Nothing limits a record as it is written,
but the reader takes one of over 384 MiB for damage.

It breaks the first promise, and "repeating a command resumes an interrupted job".

--control: all rows have one date. Needs several GB of memory and of disk.
"""

import glob
import os

import rig
from rig import wide_ledger as wide

rig.begin(500)
words = wide.command(days=1 if rig.CONTROL else wide.DAYS)
job = rig.start(*words)


def sizes():
    return [os.path.getsize(name) >> 20 for name in glob.glob("state/servers/*/*/shard-0.snapshot")]


enough = wide.ROWS // 4 if rig.CONTROL else wide.ROWS
rig.until(
    lambda: job.code is not None or wide.status().get("rows_trained", 0) >= enough, 250, "training"
)
if not rig.CONTROL:
    rig.wait_for(lambda: job.code is not None or sum(size > 400 for size in sizes()) == 3, 20, 0.5)
if job.code is not None:
    rig.end(0 if job.code in (0, 2) else 2, f"the job has ended with {job.code}: {job.last}")
rows, before = wide.status().get("rows_trained"), sizes()
rig.stop(job)
again = rig.start(*words)
rig.wait_for(lambda: again.code is not None or "rows again" in again.err, 60, 0.5)
lost = [line for line in again.err.splitlines() if "rows again" in line or "are gone" in line]
rig.conclude(
    lost,
    f"stopped at {rows} rows, with snapshots of {before} MiB. Then: {lost[-1] if lost else again.last}",
)
