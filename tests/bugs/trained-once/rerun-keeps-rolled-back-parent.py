#!/usr/bin/python3
"""On a cluster, --init BASE --out OTHER is not trained again after BASE was rolled back; it exits 0.

OTHER then still holds the bad night. --control runs the same commands without a cluster.
"""

import numpy as np
from rig import (
    CONTROL,
    clicks,
    cluster,
    end,
    log_loss,
    must,
    named,
    predict,
    report,
    run,
    said,
    scratch,
    write_csv,
)

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.8, 2000)


def write_rows(path, rows, late=0):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 2000, rows)
    labels = clicks(rng, -1.5 + SITE[site] + AD[ad])
    write_csv(path, dict(click=np.roll(labels, late), site=named("s", site), ad=named("a", ad)))
    return labels


where = [] if CONTROL else cluster()
with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "base", *where]
    truth = write_rows("test.csv", 30000)
    write_rows("1.csv", 200000)
    write_rows("bad.csv", 200000, late=1)
    write_rows("today.csv", 100000)
    must(*train, "--out", "base", "--data", "1.csv")
    must(*train, "--out", "base", "--data", "bad.csv", "--accept", "all")
    tune = [*train, "--out", "tuned", "--data", "today.csv"]
    must(*tune)
    must("rollback", "base")
    result = run(*tune)
    if result.returncode != 0:
        end(0 if result.returncode == 2 else 2, f"exit {result.returncode}: {said(result)}")
    parent, current = report("tuned")["parent"]["version"], report("base")["version"]
    end(
        0 if parent == current else 1,
        f"exit 0; the model descends from version {parent} of --init, whose current version is {current}; "
        f"loss {log_loss(truth, predict('tuned', 'test.csv')):.4f}",
    )
