#!/usr/bin/python3
"""A warm start that doubles one matrix must leave the weights of the other as they were.

Night 1 trains two matrices. Night 2 doubles `b` in the job file, on the same servers, and trains
a few rows. All weights of `a` that those rows did not touch must be carried over exactly.
--control keeps the size of `b`.
"""

import os
import subprocess
import sys
import tempfile

from rig import NIGHTJAR, end

CONTROL = "--control" in sys.argv
NEW_ROWS = 100


def nj(*args):
    return subprocess.run([NIGHTJAR, *map(str, args)], capture_output=True, text=True, timeout=120)


def job_file(path, size_b):
    a = [f"I{i}" for i in range(1, 14)] + [f"C{i}" for i in range(1, 14)]
    b = [f"C{i}" for i in range(14, 27)]
    text = f"[[matrix]]\nname='a'\ncolumns={a}\nsize=1500000\n[[matrix]]\nname='b'\ncolumns={b}\nsize={size_b}\n"
    open(path, "w").write(text)
    return path


def first_matrix(model):
    rows = (line.split() for line in nj("dump", model).stdout.splitlines())
    return {r[1]: r[2] for r in rows if r[0] in ("0", "a")}


def loss(model):
    return nj("eval", model, "--data", "d/test").stdout.strip()


def main():
    nj("generate", "clicks", "--out", "d", "--rows", 600000, "--test-rows", 100000, "--files", 2)
    with open("d/train/part-00001.tsv") as source, open("night2.tsv", "w") as out:
        out.writelines(next(source) for _ in range(NEW_ROWS))
    common = ["--format", "criteo", "--servers", 3, "--out", "m"]
    first = nj("train", job_file("1.toml", 1500000), "--data", "d/train/part-00000.tsv", *common)
    if first.returncode != 0:
        print("could not judge: night 1 failed:", first.stderr[-300:])
        return 2
    before, loss_before = first_matrix("m"), loss("m")
    second = nj(
        "train",
        job_file("2.toml", 1500000 if CONTROL else 3000000),
        "--data",
        "night2.tsv",
        "--init",
        "m",
        "--accept",
        "volume",
        *common,
    )
    if second.returncode == 2 and not CONTROL:
        print("refused:", second.stderr.strip().splitlines()[-1])
        return 0
    if second.returncode != 0:
        print(f"night 2 exits {second.returncode}:", second.stderr.strip().splitlines()[-1])
        return 2 if CONTROL else 1
    after = first_matrix("m")
    changed = sum(after.get(key) != value for key, value in before.items())
    appeared = sum(key not in before for key in after)
    most = NEW_ROWS * 26 + 1
    print("before:", loss_before, "\nafter: ", loss("m"))
    print(
        f"exit 0; of {len(before)} weights of matrix a, {changed} changed and {appeared} appeared; "
        f"night 2 can touch {most}"
    )
    return 1 if changed + appeared > most else 0


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    end(main())
