#!/usr/bin/python3
"""predict() is given {column: {row number: value}}, which is what pandas' to_dict() returns."""

import random

from rig import CONTROL, end, must, scratch, write

with scratch():
    random.seed(1)
    rows = []
    for _ in range(20000):
        site, ad = random.randrange(20), random.randrange(50)
        rows.append((int(random.random() < 0.05 + site / 40 + ad / 125), f"s{site}", f"a{ad}"))
    write("rows.csv", "click,site,ad\n" + "".join("%d,%s,%s\n" % row for row in rows))  # noqa: UP031
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    import nightjar as library

    model = library.load("m")
    wanted = model.predict("rows.csv")
    shape = list if CONTROL else lambda values: dict(enumerate(values))
    try:
        got = model.predict({"site": shape(r[1] for r in rows), "ad": shape(r[2] for r in rows)})
    except (TypeError, library.Error) as error:
        end(2 if CONTROL else 0, f"refused: {error}")
    wrong = int((got != wanted).sum())
    end(
        1 if wrong else 0,
        f"{wrong} of {len(rows)} scores differ from the file's, by up to "
        f"{abs(got - wanted).max():.2f}; there are {len(set(got.tolist()))} distinct scores",
    )
