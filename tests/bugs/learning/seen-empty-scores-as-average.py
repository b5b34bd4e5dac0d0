#!/usr/bin/python3
"""In each column 60 of 4 million rows are empty, and 54 clicked. --control spells them "--"."""

from rig import CONTROL, end, must, scratch, write

with scratch():
    import numpy as np

    import nightjar as library

    # Whether the level sample draws one of them is chance, so eight columns have such rows.
    random, count, columns = np.random.default_rng(1), 4_000_000, 8
    rare = b"--" if CONTROL else b"  "
    table = np.full((count, 2 + 3 * columns), ord(","), np.uint8)
    table[:, -1] = ord("\n")
    click = random.random(count) < 0.2
    places = random.permutation(count)[: 60 * columns].reshape(columns, 60)
    for column, rows in enumerate(places):
        table[:, 2 + 3 * column] = ord("v")
        table[:, 3 + 3 * column] = ord("a") + random.integers(0, 5, count)
        table[rows, 2 + 3 * column : 4 + 3 * column] = list(rare)
        click[rows] = np.arange(60) < 54
    table[:, 0] = ord("0") + click
    names = [f"c{i}" for i in range(columns)]
    write("rows.csv", ",".join(["click", *names]).encode() + b"\n" + table.tobytes())
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    scores = library.load("m").predict(
        {
            name: [rare.decode().strip() if name == other else "va" for other in names]
            for name in names
        }
    )
    end(
        int(scores.min() < 0.25),
        "each column's rare value had 90% clicks, among 20%. "
        f"They score {[round(float(score), 2) for score in scores]}",
    )
