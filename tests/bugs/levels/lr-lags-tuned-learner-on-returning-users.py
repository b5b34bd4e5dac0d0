#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""UNTRUE STATEMENT: default `lr` is 2% worse than sequential AdaGrad on `generate users`.

The log is the project's own `generate users`, with its default settings and 2 million rows. Default
`lr` publishes a model whose held-out loss is over 2% above that of a plain AdaGrad that goes through
the rows in order, with two settings tried for its beta. No `--learning-rate` closes the gap, and beta
has no option. `lr` itself closes it if every row is given a `--weight` of 10.

docs/reference/learning.md says that on generated clicks the loss of default `lr` "is usually within
about 0.1% of that of AdaGrad that updates after every row and is tuned on the same held-out rows",
and names only drift and long series as exceptions.

The cause is AdaGradMatrix (src/learn/models/feature_matrices.cc), whose beta is at least 10, however
few columns a row has. A user with one or two clicks then moves by 0.07 for each, although users
differ by about 1 in log odds. `fm` has the same beta and the same gap.

The cure to try is to lower beta for rows of few columns, or to take it from how much the sample's
rare values differ.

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
