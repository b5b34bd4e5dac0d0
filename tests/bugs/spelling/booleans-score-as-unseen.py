#!/usr/bin/python3
"""A column was 0/1 in training. The same rows with True/False are scored from a file and from memory."""

import random

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    import numpy as np

    random.seed(1)
    rows = []
    for _ in range(20000):
        site, mobile = random.randrange(20), random.randrange(2)
        rows.append((int(random.random() < 0.05 + site / 100 + mobile / 2), f"s{site}", mobile))
    write("rows.csv", "click,site,mobile\n" + "".join("%d,%s,%d\n" % row for row in rows))  # noqa: UP031
    write("words.csv", "site,mobile\n" + "".join(f"{s},{bool(m)}\n" for _, s, m in rows))
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    as_file = run("predict", "m", "--data", "words.csv")
    import nightjar as library

    model = library.load("m")
    wanted = model.predict("rows.csv")
    mobile = np.array([r[2] for r in rows], dtype=int if CONTROL else bool)
    try:
        got = model.predict({"site": [r[1] for r in rows], "mobile": mobile})
    except (TypeError, library.Error) as error:
        end(2 if CONTROL else 0, f"refused: {error}")
    wrong = int((got != wanted).sum())
    end(
        1 if wrong else 0,
        f"{wrong} of {len(rows)} scores from memory are wrong, by up to "
        f"{abs(got - wanted).max():.2f}; a file with True and False gives exit {as_file.code}",
    )
