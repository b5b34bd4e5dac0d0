#!/usr/bin/python3
"""Eleven ordinary nights of a site from bench/gate_months.py, whose campaigns' click rates drift and
vary by the day. On the last, one campaign has 10% clicks where it has had 24%. That night alone may need
`--accept slices:campaign`. A limit: see docs/reference/limits.md. --control stops a night earlier."""

import os
import sys
from pathlib import Path

from rig import CONTROL, ROOT, allow_commands, end, run, said, scratch

allow_commands(170)

sys.path.insert(0, os.path.join(ROOT, "tests/cluster"))
from nights import BusySite, write  # noqa: E402

with scratch():
    site = BusySite(seed=7)
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for day in range(10 if CONTROL else 11):
        result = run(
            *train,
            "--data",
            write(site.day(day), Path(f"{day}.csv")),
            *["--accept=slices:campaign"] * (day == 10),
        )
        if result.returncode != 0:
            end(1, f"night {day + 1} exited {result.returncode}: {said(result)}")
    end(0, "all nights were published")
