#!/usr/bin/python3
"""A new site, in a model that crosses the site with three columns. --control has no crosses."""

from rig import CONTROL, end, must, scratch, write

with scratch():
    import numpy as np

    import nightjar as library

    random, count = np.random.default_rng(1), 600_000
    site, device, slot, system = (random.integers(0, n, count) for n in (200, 3, 5, 4))
    margin = -4 + np.random.default_rng(100).normal(0, 1, 200)[site] + device / 5 - slot / 10
    click = random.random(count) < 1 / (1 + np.exp(-margin))
    rows = [
        "{:d},s{},d{},p{},o{}".format(*row)
        for row in zip(
            *(column.tolist() for column in (click, site, device, slot, system)), strict=True
        )
    ]
    write("rows.csv", "click,site,device,slot,os\n" + "\n".join(rows) + "\n")
    crosses = [] if CONTROL else [f"--cross=site:{name}" for name in ("device", "slot", "os")]
    must(
        "train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m", *crosses
    )
    model = library.load("m")
    names = ("click", "site", "device", "slot", "os")
    asked = dict(
        zip(names, zip(*(row.split(",") for row in rows[:30_000]), strict=True), strict=False)
    )
    known = model.predict(asked).mean()
    new, empty = (
        model.predict(dict(asked, site=sites)).mean() / known
        for sites in ([f"new{i}" for i in range(30_000)], [""] * 30_000)
    )
    end(
        int(max(abs(new - 1), abs(empty - 1)) > 0.1),
        f"against the mean over known sites, a new site scores {new:.2f} and an empty one {empty:.2f}",
    )
