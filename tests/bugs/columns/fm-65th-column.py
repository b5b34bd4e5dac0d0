#!/usr/bin/python3
"""A factorization machine of 64 columns forgets its pair weights when a 65th column appears.

--control has 63 columns, and a 64th appears.
"""

import numpy as np
from rig import (
    CONTROL,
    allow_commands,
    clicks,
    end,
    log_loss,
    must,
    named,
    predict,
    run,
    said,
    scratch,
    write_csv,
)

allow_commands(170)

rng = np.random.default_rng(1)
FACTORS = rng.normal(0, 0.8, (4, 30, 2))
COLUMNS = 63 if CONTROL else 64


def write_rows(path, rows, columns):
    x = rng.integers(0, 30, (columns, rows))
    margins = -1.5 + sum((FACTORS[i][x[i]] * FACTORS[i + 1][x[i + 1]]).sum(1) for i in (0, 2))
    labels = clicks(rng, margins)
    write_csv(path, dict(click=labels, **{f"c{i}": named("v", x[i]) for i in range(columns)}))
    return labels


with scratch():
    train = [
        "train",
        "--format",
        "csv",
        "--label",
        "click",
        "--model",
        "fm",
        "--init",
        "m",
        "--out",
        "m",
    ]
    truth = write_rows("test.csv", 20000, COLUMNS + 1)
    for night in (1, 2):
        write_rows(f"{night}.csv", 150000, COLUMNS)
        must(*train, "--data", f"{night}.csv")
    before = log_loss(truth, predict("m", "test.csv"))
    write_rows("3.csv", 150000, COLUMNS + 1)
    result = run(*train, "--data", "3.csv")
    if result.returncode == 2:
        end(0, f"refused before training: {said(result)}")
    if result.returncode not in (0, 3):
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    after = log_loss(truth, predict("m/versions/3.json", "test.csv"))
    end(
        1 if after > 1.02 * before else 0,
        f"a sound night with one new column exited {result.returncode}; its model's loss is "
        f"{after:.4f}, and its parent's {before:.4f}",
    )
