#!/usr/bin/python3
"""A worker without a Feed trains a file. While the file is untouched, the same command exits 0. Written anew, it
is not trained twice. Then one row changes, and the file keeps its size and time. The command
must not exit 0 while the model lacks that row.

--control: the file gets a new time."""

import os

import rig

PADDING = globals().get("PADDING", 0)  # Of each row.

WORKER = """
import numpy as np, nightjar
from nightjar import Position, StepSummary

task = nightjar.join()
split = task.position.split
while not task.retired:
    grant = task.await_grant(split)
    if grant.no_more:
        break
    ids = []
    for piece in [] if grant.pending else grant.pieces:
        at = 0
        for line in open(piece.url, "rb"):
            if piece.begin <= at < piece.end:
                ids.append(int(line.split(b":")[1]))
            at += len(line)
    split += not grant.pending
    task.push(task.route(0, np.array(ids, dtype=np.uint64)), np.ones(len(ids), dtype=np.int64))
    task.commit(StepSummary(task.position, Position(split, 0), len(ids)))
task.finish()
"""


def save(ids, time):
    rig.write("rows.svm", "".join(f"{i % 2} 1:{i}{' ' * PADDING}\n" for i in ids))
    os.utime("rows.svm", (time, time))


def night():
    options = "--data rows.svm --format libsvm --workers 1 --init model --out model".split()
    return rig.run_worker(WORKER, *options, seconds=50)


with rig.scratch():
    rig.write("job.toml", '[[matrix]]\nname = "n"\nrule = "count"\n')
    ids = list(range(10000, 30000))
    save(ids, 1_700_000_000)
    first = night()
    if first.code != 0 or len(rig.dump("model")) != len(ids):
        rig.end(2, f"could not judge: the first night gave {first.code}: {first.last}")
    same = night()
    if same.code != 0:
        rig.end(1, f"the untouched file gave {same.code}: {same.last}")
    before = rig.dump("model")
    save(ids, 1_700_000_000)
    anew = night()
    if anew.code not in (0, 2) or rig.dump("model") != before:
        rig.end(1, f"the same bytes, written anew, gave {anew.code} or were trained: {anew.last}")
    ids[5000] = 77777
    save(ids, 1_700_000_000 + rig.CONTROL)
    again = night()
    if again.code not in (0, 2):
        rig.end(2, f"could not judge: the second run gave {again.code}: {again.last}")
    missed = again.code == 0 and (0, 77777) not in rig.dump("model")
    rig.end(int(missed), f"exit {again.code}, the new row was missed: {missed}. {again.last}")
