#!/usr/bin/python3
"""A worker with its own parser, written from 0.2.0's manual, begins each split at its record 0. It trains every row once, and is refused.

--control: it adds an empty step that moves the cursor to the next split.
"""

import rig

WORKER = """
import numpy as np, nightjar
from nightjar import Position, StepSummary

def records(grant):
    for piece in grant.pieces:
        at = 0
        for line in open(piece.url, "rb"):
            if piece.begin <= at < piece.end:
                yield int(line.split(b":")[1])
            at += len(line)

task = nightjar.join()
split, record = task.position.split, task.position.record
while not task.retired:
    grant = task.await_grant(split)
    if grant.pending:
        task.tick(0)
        task.commit()
        continue
    if grant.no_more:  # "Its last cursor must end at record 0 of the first split that it does not get."
        task.tick(0)
        task.commit(StepSummary(task.position, Position(split, 0)))
        break
    ids = np.array(list(records(grant)), dtype=np.uint64)
    while record < len(ids):
        batch = ids[record : record + 500]
        task.push(task.route(0, batch), np.ones(len(batch), dtype=np.int64))
        task.commit(StepSummary(Position(split, record), Position(split, record + len(batch)), len(batch)))
        record += len(batch)
    split, record = split + 1, 0
    if BRIDGE:
        task.tick(0)
        task.commit(StepSummary(task.position, Position(split, 0)))
task.finish()
"""

with rig.scratch():
    rig.write("job.toml", '[[matrix]]\nname = "n"\nrule = "count"\n')
    rig.numbered_rows("rows.svm", 200_000)
    result = rig.run_worker(
        f"BRIDGE = {rig.CONTROL}\n{WORKER}",
        *(
            "--data",
            "rows.svm",
            "--format",
            "libsvm",
            "--workers",
            2,
            "--epochs",
            2,
            "--out",
            "model",
        ),
        seconds=50,
    )
    if result.code is None:
        rig.end(2, "could not judge: the job did not end")
    if result.code != 0:
        rig.end(1, f"exit {result.code}: {result.err.strip()[-500:]}")
    counts = rig.dump("model")
    right = len(counts) == 200_000 and all(value == [2] for value in counts.values())
    rig.end(0 if right else 1, f"exit 0, {len(counts)} rows, each once in each epoch: {right}")
