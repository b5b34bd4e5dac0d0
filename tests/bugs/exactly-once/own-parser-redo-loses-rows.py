#!/usr/bin/python3
"""A worker with its own parser commits cursors that lie within one split. When the first step of a split
is redone, `redo` hands it a cursor that it never committed, which begins in the split before. The worker
pushes that cursor's records, the step is accepted, and the job exits 0 with rows missing.

--control: the half-saved step is the split's second.
"""

import os

import rig

WORKER = """
import json, os, signal, subprocess, time, numpy as np, nightjar
from nightjar import Position, StepSummary

def records(split):
    found = []
    for piece in task.await_grant(split).pieces:
        at = 0
        for line in open(piece.url, "rb"):
            if piece.begin <= at < piece.end:
                found.append(int(line.split(b":")[1]))
            at += len(line)
    return np.array(found, dtype=np.uint64)

def train(ids, summary):
    batch = ids[summary.begin.record : summary.end.record]
    task.push(task.route(0, batch), np.ones(len(batch), dtype=np.int64))
    return task.commit(summary)

def show(summary):
    return f"({summary.begin.split},{summary.begin.record})-({summary.end.split},{summary.end.record})"

def die_with_a_server(ids, summary):  # The fault: one server and this worker, in the same step.
    open("died", "w").write(show(summary))
    task.wait_until_saved(task.step - 1)
    status = json.loads(subprocess.check_output([NIGHTJAR, "status", "--state", "state", "--json"]))
    pid = status["servers"][0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    train(ids, summary)
    time.sleep(0.7)
    subprocess.run(["sh", "-c", f"kill -9 {os.getpid()} {pid}"])

task = nightjar.join()
while redo := task.redo(task.step):
    open("redone", "w").write(show(redo.summary))
    if redo.summary.rows == 0:
        task.tick(0)
        task.commit(redo.summary)
    else:
        while task.await_grant(redo.summary.begin.split).pending:
            time.sleep(0.05)
        train(records(redo.summary.begin.split), redo.summary)
split, record = task.position.split, task.position.record
while not task.retired:
    grant = task.await_grant(split)
    if grant.pending:
        task.tick(0)
        task.commit()
        continue
    if grant.no_more:
        task.tick(0)
        task.commit(StepSummary(task.position, Position(split, 0)))
        break
    ids = records(split)
    while record < len(ids):
        end = min(record + 500, len(ids))
        summary = StepSummary(Position(split, record), Position(split, end), end - record)
        if (split, record) == (1, FAULT_AT) and not os.path.exists("died"):
            die_with_a_server(ids, summary)
        train(ids, summary)
        record = end
    split, record = split + 1, 0
task.finish()
"""

ROWS = 50_000
with rig.scratch():
    rig.write("job.toml", '[[matrix]]\nname = "n"\nrule = "count"\n')
    rig.numbered_rows("rows.svm", ROWS)
    result = rig.run_worker(
        f"FAULT_AT = {500 if rig.CONTROL else 0}\nNIGHTJAR = {rig.NIGHTJAR!r}\n{WORKER}",
        *"--data rows.svm --format libsvm --workers 1 --epochs 2 --servers 4 --replicas 2".split(),
        *"--state state --out model".split(),
        seconds=55,
    )
    if result.code != 0:
        rig.end(2, f"could not judge: exit {result.code}: {result.err.strip()[-500:]}")
    if not os.path.exists("redone"):
        rig.end(2, "could not judge: no step was half saved")
    counts = rig.dump("model")
    lost = 2 * ROWS - int(sum(value[0] for value in counts.values()))
    rig.end(
        1 if lost else 0,
        f"committed {open('died').read()}, told to redo {open('redone').read()}; "
        f"exit 0, and {lost} rows are missing from the model",
    )
