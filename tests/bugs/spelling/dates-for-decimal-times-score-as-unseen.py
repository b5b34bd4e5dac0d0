#!/usr/bin/python3
"""A category is learnt from 2026-01-02 00:00:00.000, and scored from 2026-01-02. `predict` must
refuse that, or score it alike. With --control the training times have no decimals."""

import numpy as np
from rig import CONTROL, clicks, end, must, predict, run, said, scratch, write_csv

rng = np.random.default_rng(1)

with scratch():
    day = rng.integers(0, 2, 4000)
    labels, dates = clicks(rng, 4.0 * day - 2), [f"2026-01-0{2 + i}" for i in day]
    midnight = " 00:00:00" if CONTROL else " 00:00:00.000"
    write_csv("times.csv", dict(click=labels, release=[date + midnight for date in dates]))
    write_csv("dates.csv", dict(click=labels, release=dates))
    options = ["--format", "csv", "--label", "click", "--categorical", "release"]
    must("train", *options, "--data", "times.csv", "--out", "m")
    scored = run("predict", "m", "--data", "dates.csv")
    if scored.returncode != 0:
        end(0 if "release" in scored.stderr else 2, "refused: " + said(scored))
    error = np.abs(np.array(scored.stdout.split(), float) - predict("m", "times.csv")).max()
    end(int(error > 0.01), f"exit 0, and the dates' scores are up to {error:.2f} off")
