#!/usr/bin/python3
"""A column was 0/1 in training, and Python is given no/yes. --control gives "0" and "1"."""

import random

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    import nightjar as library

    random.seed(1)
    rows = [(f"s{random.randrange(20)}", random.randrange(2)) for _ in range(20000)]
    lines = "".join(f"{int(random.random() < 0.1 + m / 2)},{s},{m}\n" for s, m in rows)
    write("rows.csv", "click,site,mobile\n" + lines)
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    words = ["0", "1"] if CONTROL else ["no", "yes"]
    write("words.csv", "site,mobile\n" + "".join(f"{s},{words[m]}\n" for s, m in rows))
    as_file = run("predict", "m", "--data", "words.csv")
    model = library.load("m")
    try:
        got = model.predict({"site": [s for s, _ in rows], "mobile": [words[m] for _, m in rows]})
    except library.Error as error:
        end(2 if CONTROL else 0, f"refused: {error}")
    off = abs(got - model.predict("rows.csv"))
    end(
        int(off.any()),
        f"{(off > 0).sum()} of {len(rows)} scores are wrong, by up to "
        f"{off.max():.2f}; the command exits {as_file.code} on the same values",
    )
