#!/usr/bin/python3
"""eval --max-damaged 0 on a file whose last line was cut short."""

import os

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    must("generate", "clicks", "--out", "logs", "--rows", 20000, "--test-rows", 10)
    must("train", "--data", "logs/train", "--format", "criteo", "--out", "m", "--accept", "all")
    text = open("logs/test/" + os.listdir("logs/test")[0]).read()
    write("cut.tsv", text + "1\t5\t7\n" * (2 if CONTROL else 1))
    result = run("eval", "m", "--data", "cut.tsv", "--max-damaged", 0)
    end(0 if result.code == 2 else 1, f"exit {result.code}: {result.out.strip() or result.last}")
