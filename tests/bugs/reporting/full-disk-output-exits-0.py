#!/usr/bin/python3
"""Commands write their answer to a full disk. They must not exit 0."""

import os
import subprocess

from rig import CONTROL, ENV, NIGHTJAR, end, must, scratch

with scratch():
    must("generate", "clicks", "--out", "logs", "--rows", 20000, "--test-rows", 10)
    train = ["train", "--data", "logs/train", "--format", "criteo", "--out", "m", "--json"]
    silent = []
    for words in (
        train,
        ["versions", "m", "--json"],
        ["metrics", "m"],
        ["dump", "m"],
        ["inspect", "--data", "logs/train", "--format", "criteo"],
    ):
        with open("answer" if CONTROL else "/dev/full", "w") as out:
            code = subprocess.run(
                [NIGHTJAR, *words], stdout=out, stderr=subprocess.DEVNULL, env=ENV, timeout=60
            ).returncode
        if code == 0 and (not CONTROL or os.path.getsize("answer") == 0):
            silent.append(words[0])
    end(1 if silent else 0, f"exit 0 with nothing written: {', '.join(silent) or 'none'}")
