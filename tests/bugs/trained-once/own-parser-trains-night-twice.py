#!/usr/bin/python3
"""A worker without a Feed trains a night. Its rows come again in other files, in whole and in part,
and must not be trained twice. A new night must still be trained.

--control: only the new night comes."""

import rig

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


def night(name, first, end):
    rig.write(name, "".join(f"{i % 2} 1:{i}\n" for i in range(first, end)))
    options = ["--data", name, "--format=libsvm", "--workers=2", "--init=m", "--out=m"]
    return rig.run_worker(WORKER, *options).code


def case():
    rig.write("job.toml", '[[matrix]]\nname = "n"\nrule = "count"\n')
    codes = [night("mon", 10_000, 30_000)]
    if not rig.CONTROL:
        codes += [night("copy", 10_000, 30_000), night("window", 25_000, 45_000)]
    codes.append(night("tue", 30_000, 50_000))
    counts = rig.counts("m")
    is_right = codes in ([0, 0], [0, 0, 2, 0]) and counts == dict.fromkeys(range(10_000, 50_000), 1)
    return not is_right, f"exit codes {codes}, and {counts.total()} of 40000 rows"


rig.main(case)
