#!/usr/bin/python3
"""mf with defaults: after a history, each sound night makes the model a tenth worse.

With --eval every night is refused; without, it is published. --control gives the nights --epochs 1.
"""

import os
import shutil

from rig import CONTROL, end, must, run, scratch


def rmse(model):
    return float(must("eval", model, "--data", "logs/test").stdout.split()[1])


with scratch():
    must(
        "generate",
        "ratings",
        "--out",
        "logs",
        "--rows",
        2400000,
        "--test-rows",
        100000,
        "--files",
        24,
    )
    files = sorted("logs/train/" + name for name in os.listdir("logs/train"))
    must("train", "--format", "ratings", "--data", *files[:20], "--out", "m")
    shutil.copytree("m", "unchecked")
    before = rmse("m")
    night = ["train", "--format", "ratings", "--accept", "volume"] + (
        ["--epochs", 1] if CONTROL else []
    )
    codes = [
        run(*night, "--data", path, "--init", "m", "--out", "m", "--eval", "logs/test").returncode
        for path in files[20:]
    ]
    if set(codes) - {0, 3}:
        end(2, f"could not judge: exit codes {codes}")
    for path in files[20:]:
        must(*night, "--data", path, "--init", "unchecked", "--out", "unchecked")
    after = rmse("unchecked")
    end(
        1 if after > 1.04 * before else 0,
        f"four sound nights: exit codes {codes} with --eval; without it they exit 0, and RMSE goes "
        f"from {before:.4f} to {after:.4f} ({after / before - 1:+.1%})",
    )
