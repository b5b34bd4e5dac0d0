"""Logs to train on, and the commands and workers that train them."""

import gzip
import os
import random

import numpy as np

from .places import path, write
from .processes import must

COUNTER = '[[matrix]]\nname = "n"\nsize = 64\nrule = "count"\n'


def _generate(out, files, rows, test_rows, *more):
    sizes = ["--rows", rows * files, "--files", files, "--test-rows", test_rows]
    must("generate", "clicks", "--out", out, *sizes, *more)


def days(count, rows, folder="days", test_rows=2000):
    """Writes FOLDER/N/train and FOLDER/N/test, N from 1, from one planted model."""
    for n in range(count):
        _generate(f"{folder}/{n + 1}", count, rows, test_rows, "--first-file", n, "--last-file", n)


def nights(count, rows=20000):
    """The paths of `count` files of clicks. The held-out rows are in gen/test."""
    _generate("gen", count, rows, 5000)
    return sorted(path("gen/train", name) for name in os.listdir(path("gen/train")))


def night(data, out, *more):
    """The words that train one of those files into a series."""
    return ["train", "--format", "criteo", "--data", data, "--init", out, "--out", out, *more]


def counted(number, out, *more, init=None, rows=1000):
    """The words that train a night of counted rows."""
    data = path(f"night-{number}.csv")
    if not os.path.exists(data):
        write_rows(data, ["click", "row"], ((n % 2, f"n{number}r{n}") for n in range(rows)))
    options = ["--format", "csv", "--label", "click", "--model", "count"]
    return ["train", "--data", data, *options, "--init", init or out, "--out", out, *more]


def train_columns(seed, *columns):
    """Trains a night of `site` and these columns into the series `m`."""
    draw, rows = random.Random(seed), []
    for _ in range(30000):
        site = draw.randrange(20)
        click = int(draw.random() < 0.03 + site / 100)
        rows.append([click, f"s{site}", *(f"v{draw.randrange(10)}" for _ in columns)])
    write_rows(f"{seed}.csv", ["click", "site", *columns], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    must("train", *options, "--data", f"{seed}.csv")


def write_rows(name, header, rows, mode="w"):
    """Writes CSV, which is compressed if the name says so."""
    os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
    zipped = name.endswith(".gz")
    with gzip.open(name, mode + "t", compresslevel=1) if zipped else open(name, mode) as file:
        if header:
            file.write(",".join(map(str, header)) + "\n")
        file.writelines(",".join(map(str, row)) + "\n" for row in rows)


def write_csv(name, columns, header=True):
    """`columns` maps each name to its values."""
    values = [np.asarray(column).tolist() for column in columns.values()]
    write_rows(name, header and list(columns), zip(*values, strict=False))


def numbered_rows(name, count):
    """LIBSVM rows whose only value is the row's number, from 1."""
    write(name, "".join(f"{i % 2} 1:{i}\n" for i in range(1, count + 1)))


def named(prefix, numbers):
    return [f"{prefix}{number}" for number in np.asarray(numbers).tolist()]


def sigmoid(x):
    return 1 / (1 + np.exp(-x))


def clicks(rng, margins):
    return (rng.random(len(margins)) < sigmoid(margins)).astype(int)


def log_loss(labels, chances):
    chances = np.clip(chances, 1e-9, 1 - 1e-9)
    return float(-np.mean(labels * np.log(chances) + (1 - labels) * np.log(1 - chances)))


def ticking_job(folder):
    """A job file, and a worker that takes a step every 30 ms until the file `end` appears."""
    (folder / "job.toml").write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 64\n')
    (folder / "worker.py").write_text("""
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while not task.retired and (task.redo(task.step) or not os.path.exists(os.environ["WORK"] + "/end")):
    task.pull([keys]).wait()
    time.sleep(0.03)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
task.finish()
""")
    return folder / "job.toml", ["/usr/bin/python3", str(folder / "worker.py")]
