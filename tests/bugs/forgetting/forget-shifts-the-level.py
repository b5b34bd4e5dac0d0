#!/usr/bin/python3
"""WRONG ANSWER. A bot has 5% of a night's rows and clicks on 70% of them. It is forgotten, and a small job follows on
rows without it. That job exits 0, and its model scores every other user about 32% too high. The same job without the
`forget` leaves them within 2%.

That broke "other values score as before" (docs/reference/forgetting.md), and "a small job moves the level little"
(docs/reference/levels.md).

--control: nothing is forgotten.
"""

import random

import rig

rig.begin(120)


def night(name, seed, rows, bots_share):
    draw, lines = random.Random(seed), []
    for _ in range(rows):
        is_bot, site = draw.random() < bots_share, draw.randrange(10)
        click = draw.random() < (0.7 if is_bot else 0.05 + site / 100)
        lines.append([int(click), "bot" if is_bot else f"u{draw.randrange(300)}", f"s{site}"])
    rig.write_rows(name, ["click", "user", "site"], lines)


def calibration():
    return rig.predict("m", "test.csv").mean() / 0.095


night("1.csv", 1, 200000, 0.05)
night("2.csv", 2, 300, 0)
night("test.csv", 9, 5000, 0)
train = [
    "train",
    "--format",
    "csv",
    "--label",
    "click",
    "--workers",
    2,
    "--init",
    "m",
    "--out",
    "m",
]
rig.must(*train, "--data", "1.csv")
rig.write("values", "bot\n")
if not rig.CONTROL:
    rig.must("forget", "m", "--column", "user", "--values", "values")
before = calibration()
code = rig.run(*train, "--data", "2.csv", "--accept", "volume").code
after = calibration()
rig.conclude(
    abs(after - 1) > 0.12,
    f"predicted over true clicks of the other users: {before:.3f} before the small job, which exited {code}, "
    f"and {after:.3f} after it",
)
