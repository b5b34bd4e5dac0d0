#!/usr/bin/python3
"""The gate refuses a custom worker's model. The worker is mended, and the command is repeated."""

from rig import CONTROL, end, must, run_worker, scratch, write

WORKER = """
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)

def fetch(rows):
    distinct, index = np.unique(np.array(rows.columns, dtype=np.uint64).ravel(), return_inverse=True)
    keys = task.route(0, distinct)
    weights = task.pull([keys]).wait()[0][index]
    return keys, index, weights.reshape(len(rows.columns), len(rows)).sum(axis=0)

while feed.begin_step(1000):
    rows = feed.read()
    keys, index, margin = fetch(rows)
    slopes = SIGN * ((1 + np.tanh(margin / 2)) / 2 - rows.labels)
    task.push(keys, np.bincount(index, np.tile(slopes, len(rows.columns)), len(keys)))
    task.commit(feed.end_step())
task.finish(score=lambda rows: fetch(rows)[2])
"""
with scratch():
    must("generate", "clicks", "--out", "logs", "--rows", 50000, "--test-rows", 5000)
    write(
        "job.toml",
        'format = "criteo"\n[[matrix]]\nname = "w"\nrule = "adagrad"\nlearning-rate = 0.03\n',
    )
    options = [
        "--data",
        "logs/train",
        "--eval",
        "logs/test",
        "--max-loss",
        0.6,
        "--out",
        "m",
        "--workers",
        1,
    ]
    first = run_worker("SIGN = -1" + WORKER, *options)
    if first.code != 3:
        end(2, f"could not judge: the faulty worker gave exit {first.code}: {first.last}")
    second = run_worker("SIGN = 1" + WORKER, *options, *(["--fresh"] if CONTROL else []))
    reason = " ".join(line.strip() for line in second.err.splitlines() if "max-loss:" in line)
    if second.code == 0 or "--fresh" in second.err:
        end(0, f"the mended worker gave exit {second.code}")
    end(
        1 if second.code == 3 else 2,
        f"the mended worker gave exit {second.code}, with the faulty one's result: {reason}",
    )
