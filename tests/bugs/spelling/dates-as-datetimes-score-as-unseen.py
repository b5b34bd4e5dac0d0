#!/usr/bin/python3
"""A date column that was learnt as a category comes as pandas' datetime64. --control: as dates."""

import datetime
import random

from rig import CONTROL, end, must, scratch, write

with scratch():
    import pandas

    import nightjar as library

    random.seed(1)
    days = [datetime.date(1950 + i, 1 + i % 12, 1 + i % 28) for i in range(60)]
    ages = [random.randrange(60) for _ in range(20000)]
    lines = "".join(f"{int(random.random() < 0.05 + age / 120)},{days[age]}\n" for age in ages)
    write("rows.csv", "click,released\n" + lines)
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    model = library.load("m")
    frame = pandas.read_csv("rows.csv", parse_dates=["released"])
    if CONTROL:
        frame["released"] = frame["released"].dt.date
    frame.to_csv("again.csv", index=False)
    try:
        off = abs(model.predict(frame) - model.predict("again.csv"))
    except library.Error as error:
        end(2 if CONTROL else 0, f"refused: {error}")
    end(
        int(off.any()),
        f"{(off > 0).sum()} of {len(ages)} scores differ from those of the frame's "
        f"own CSV, by up to {off.max():.2f}",
    )
