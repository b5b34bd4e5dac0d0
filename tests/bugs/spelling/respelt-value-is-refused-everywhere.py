#!/usr/bin/python3
"""A value in another spelling than the logs had must be refused by `predict`, by `encode`, and in a
file of a few rows. A new value in the logs' own spelling must pass, though its shape is one that the
logs happened to lack, such as a date in October after dates in March.

--control: only the new values are tried.
"""

import numpy as np
import rig

import nightjar

rig.begin(100)
rng = np.random.default_rng(0)
DAYS = range(1, 13)
# By column: the logs' values, other spellings of the fourth, and new values.
COLUMNS = {
    "iso": (
        [f"2019-03-{d:02}" for d in DAYS],
        ["03/04/2019", "4.3.2019", "20190304"],
        ["2020-10-31"],
    ),
    "us": (
        [f"3/{d}/2019" for d in DAYS],
        ["03/04/2019", "2019-03-04", "Mar 4, 2019"],
        ["10/31/2020"],
    ),
    "named": ([f"{d:02}-Mar-2019" for d in DAYS], ["2019-03-04", "4-Mar-2019"], ["31-Oct-2020"]),
    "compact": ([f"201903{d:02}" for d in DAYS], ["2019-03-04"], ["20201031", "0"]),
    "code": ([f"{d * 25}" for d in DAYS], ["0100"], ["0777", "777"]),
    "zip": ([f"{d * 25:05}" for d in DAYS], ["100", "0100"], ["777", "00777"]),
    "truth": (["True", "False"] * 6, ["false", "0"], ["maybe"]),
    "version": ([f"1.{d}.24" for d in DAYS], [], ["13.1.24", "2019-03-04"]),
}
picks = rng.integers(0, 12, (len(COLUMNS), 10_000))
night = {name: np.array(COLUMNS[name][0])[own] for name, own in zip(COLUMNS, picks, strict=True)}
rig.write_csv("night.csv", night | {"click": rig.clicks(rng, (picks % 2 - 0.5).sum(0))})
options = ["--format=csv", "--label=click", "--categorical", ",".join(COLUMNS), "--model=deep"]
rig.must("train", "--data=night.csv", *options, "--layers=8", "--out=m")
model = nightjar.load("m")


def refusals(row):
    rig.write("row.tsv", "".join("\t".join(line) + "\n" for line in (row, row.values())).encode())
    values = {name: [text] for name, text in row.items()}
    for call in (
        lambda: model.predict(values),
        lambda: model.encode(values),
        lambda: model.predict("row.tsv"),
    ):
        try:
            call()
            yield False
        except nightjar.Error:
            yield True


sound = {name: texts[3] for name, (texts, _, _) in COLUMNS.items()}
wrong = [
    f"{name} as {text}: {verdicts}"
    for name, (_, respelt, new) in COLUMNS.items()
    for text in [*([] if rig.CONTROL else respelt), *new]
    if set(verdicts := list(refusals(sound | {name: text}))) != {text in respelt}
]
rig.conclude(wrong, f"{len(wrong)} wrong verdicts: {wrong}")
