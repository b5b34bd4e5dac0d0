#!/usr/bin/python3
"""Small nights teach an empty value. --control spells it "--"."""

from rig import CONTROL, end, must, scratch, write

with scratch():
    import numpy as np

    import nightjar as library

    rare = "--" if CONTROL else ""

    def night(seed, count, share):
        random = np.random.default_rng(seed)
        is_rare = random.random(count) < share
        click = random.random(count) < np.where(is_rare, 0.9, 0.2)
        sites = np.where(is_rare, rare, random.choice(["a", "b", "c"], count))
        rows = zip(click.tolist(), sites, random.integers(0, 3, count), strict=True)
        name = f"{seed}.csv"
        write(name, "click,site,device\n" + "".join("{:d},{},d{}\n".format(*row) for row in rows))
        data = ["--format", "csv", "--label", "click", "--data", name]
        must("train", *data, "--init", "m", "--out", "m", "--accept", "all")

    night(0, 1000, 0)
    for seed in range(1, 9):
        night(seed, 180, 0.3)
    night(9, 1000, 0)
    got, usual = library.load("m").predict({"site": [rare, "a"], "device": ["d0", "d0"]})
    end(
        int(got < 1.5 * usual),
        f"after some 430 rows with 90% clicks the value scores {got:.2f}, and one with 20% {usual:.2f}",
    )
