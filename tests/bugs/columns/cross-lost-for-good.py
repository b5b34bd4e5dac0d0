#!/usr/bin/python3
"""One night without a column silently removes its cross from all later nights.

--control keeps the column on that night.
"""

import numpy as np
from rig import CONTROL, clicks, end, log_loss, must, named, predict, report, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD, PAIR = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200), rng.normal(0, 0.8, (50, 4))


def night(rows):
    site, ad, device = (
        rng.integers(0, 50, rows),
        rng.integers(0, 200, rows),
        rng.integers(0, 4, rows),
    )
    return dict(
        click=clicks(rng, -1.5 + SITE[site] + AD[ad] + PAIR[site, device]),
        site=named("s", site),
        ad=named("a", ad),
        device=named("d", device),
        user=named("u", rng.integers(0, 1000, rows)),
    )


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    test = night(50000)
    write_csv("test.csv", test)
    write_csv("1.csv", night(100000))
    must(*train, "--data", "1.csv", "--cross", "site:device")
    before = log_loss(test["click"], predict("m", "test.csv"))
    gap = night(100000)
    if not CONTROL:
        del gap["device"]
    write_csv("2.csv", gap)
    results = [must(*train, "--data", "2.csv", "--accept", "columns,worse")]
    for number in (3, 4, 5):
        write_csv(f"{number}.csv", night(100000))
        results.append(must(*train, "--data", f"{number}.csv"))
    after = log_loss(test["click"], predict("m", "test.csv"))
    kept = "device:site" in report("m")["model"]["job"]["input"]["columns"]
    told = any("cross" in (result.stdout + result.stderr).lower() for result in results)
    line = (
        f"after three more whole nights the cross is {'kept' if kept else 'gone'}; "
        f"loss {after:.4f}, and {before:.4f} after the first night alone"
    )
    end(0 if kept or told else 1, line + ("" if kept or told else "; no message named a cross"))
