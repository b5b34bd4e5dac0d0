#!/usr/bin/python3
"""A quoted value holds CRLF. Python is given the file's own values. --control holds LF."""

import csv
import random

from rig import CONTROL, end, must, scratch

with scratch():
    import nightjar as library

    random.seed(1)
    line = "\n" if CONTROL else "\r\n"
    ads = [random.randrange(10) for _ in range(20000)]
    texts = [f"Sale {ad}{line}Buy now" for ad in ads]
    with open("rows.csv", "w", newline="") as file:
        clicks = [int(random.random() < 0.05 + ad / 20) for ad in ads]
        csv.writer(file, lineterminator="\n").writerows(
            [("click", "text"), *zip(clicks, texts, strict=True)]
        )
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    model = library.load("m")
    off = abs(model.predict({"text": texts}) - model.predict("rows.csv"))
    end(
        int(off.any()), f"{(off > 0).sum()} of {len(texts)} scores differ, by up to {off.max():.2f}"
    )
