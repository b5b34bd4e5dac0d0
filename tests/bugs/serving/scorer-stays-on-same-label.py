#!/usr/bin/python3
"""A running scorer takes up a warm start whose label is only spelt otherwise."""

import random

from rig import CONTROL, end, train, write_rows

random.seed(1)
import nightjar  # noqa: E402


def ratings(night):
    users = (random.randrange(200) for _ in range(6000))
    rows = [[f"u{u}", f"i{random.randrange(100)}", 1 + u % 4 + random.randrange(2)] for u in users]
    header = ["user", "item", "stars" if night and not CONTROL else "rating"]
    return header, rows, ["--format", "ratings"]


def clicks(night):
    rows = [
        [random.choice(["Click", "View", "View"]), f"a{random.randrange(50)}"] for _ in range(6000)
    ]
    positive = "click" if night and not CONTROL else "Click"
    return ["event", "ad"], rows, ["--format", "csv", "--label", "event", "--positive", positive]


wrong = []
for make in ratings, clicks:
    name = make.__name__
    for night in 0, 1:
        header, rows, options = make(night)
        write_rows(f"{name}{night}.csv", header, rows)
        code, _, message = train(
            "--data", f"{name}{night}.csv", *options, "--init", name, "--out", name
        )
        if code != 0:
            end(2, message)
        if night == 0:
            model = nightjar.load(name)
    try:
        model.refresh()
    except nightjar.Error as error:
        wrong.append(f"{name}: {error}")
end(1 if wrong else 0, "; ".join(wrong) or "both new versions were taken up")
