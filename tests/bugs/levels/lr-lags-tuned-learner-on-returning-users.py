#!/usr/bin/python3
"""Default `lr` was 2% worse than sequential AdaGrad on `generate users`, since its beta was fixed.

It must end within 0.5% of an AdaGrad that goes through the rows in order, with the better of two betas.

With --control both learners ignore the column of users.
"""

import csv
import glob

import numpy as np
from rig import CONTROL, CannotJudge, begin, conclude, log_loss, must, sigmoid, train

begin(240)
must("generate", "users", "--out", "log", "--rows", 2000000, "--test-rows", 300000)
numbers = {}


def read(folder):
    labels, ids = [], []
    for name in sorted(glob.glob(f"log/{folder}/*.csv")):
        with open(name) as file:
            for click, *values in list(csv.reader(file))[1:]:
                labels.append(click == "1")
                ids.append([numbers.setdefault(v, len(numbers)) for v in values[int(CONTROL) :]])
    return np.array(labels, float), np.array(ids)


def sequential_loss(beta, rate):
    """It updates after every 128 rows, which is a little worse than after every row."""
    weights, squares = np.zeros(len(numbers)), np.zeros(len(numbers))
    bias = np.log(labels.mean() / (1 - labels.mean()))
    for first in range(0, len(labels), 128):
        some = ids[first : first + 128]
        errors = sigmoid(bias + weights[some].sum(1)) - labels[first : first + 128]
        distinct, places = np.unique(some.ravel(), return_inverse=True)
        sums = np.bincount(places, np.repeat(errors, some.shape[1]))
        squares[distinct] += sums**2
        weights[distinct] -= sums / (beta + np.sqrt(squares[distinct]) / rate)
    return log_loss(held_labels, sigmoid(bias + weights[held_ids].sum(1)))


(labels, ids), (held_labels, held_ids) = read("train"), read("test")
best = min(sequential_loss(10, 0.25), sequential_loss(0.5, 0.25))
options = ["--format", "csv", "--label", "click", *(["--ignore", "user"] if CONTROL else [])]
code, report, last = train(*options, "--data", "log/train", "--eval", "log/test", "--out", "m")
if code != 0:
    raise CannotJudge(last)
loss = report["eval"]["logloss"]
conclude(
    loss > 1.005 * best,
    f"default lr has a held-out loss of {loss:.5f}, and sequential AdaGrad {best:.5f} "
    f"({loss / best - 1:+.2%})",
)
