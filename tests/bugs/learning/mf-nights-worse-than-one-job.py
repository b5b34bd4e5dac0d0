#!/usr/bin/python3
"""mf with defaults: ten nights should end at most 1.5% above the RMSE of one job on the same rows.

--control compares two single jobs, with different seeds.
"""

import os

from rig import CONTROL, allow_commands, end, must, report, scratch

allow_commands(170)

with scratch():
    must(
        "generate",
        "ratings",
        "--out",
        "logs",
        "--rows",
        2000000,
        "--test-rows",
        100000,
        "--files",
        10,
    )
    files = sorted("logs/train/" + name for name in os.listdir("logs/train"))
    train = ["train", "--format", "ratings", "--eval", "logs/test", "--accept", "worse"]
    must(*train, "--data", *files, "--out", "whole")
    whole = report("whole")["eval"]["rmse"]
    found = {}
    for nights in (1,) if CONTROL else (2, 10):
        model = f"m{nights}"
        for night in range(nights):
            must(
                *train,
                "--data",
                *files[night::nights],
                "--init",
                model,
                "--out",
                model,
                "--seed",
                2,
            )
        found[nights] = report(model)["eval"]["rmse"]
    worst = max(found.values())
    end(
        worst > 1.015 * whole,
        f"RMSE {whole:.4f} from one job; "
        + "; ".join(
            f"{rmse:.4f} ({rmse / whole - 1:+.1%}) from {nights} in turn"
            for nights, rmse in found.items()
        ),
    )
