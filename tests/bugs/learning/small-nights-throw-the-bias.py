#!/usr/bin/python3
"""After a well calibrated history, each night of about 250 clicks throws calibration off by up to 25%.

Nothing drifts. --control trains each night as one job on all rows so far.
"""

import numpy as np
from rig import (
    CONTROL,
    allow_commands,
    clicks,
    end,
    must,
    named,
    predict,
    scratch,
    sigmoid,
    write_csv,
)

allow_commands(170)

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def write_rows(path, rows):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    margins = -5.6 + SITE[site] + AD[ad]
    write_csv(
        path,
        dict(
            click=clicks(rng, margins),
            site=named("s", site),
            ad=named("a", ad),
            user=named("u", rng.integers(0, 50, rows)),
        ),
    )
    return sigmoid(margins).mean()


with scratch():
    rate = write_rows("test.csv", 20000)
    train = ["train", "--format", "csv", "--label", "click", "--out", "m"]
    write_rows("logs/0.csv", 1500000)
    must(*train, "--data", "logs")
    first, ratios = predict("m", "test.csv").mean() / rate, []
    for night in range(1, 13):
        write_rows(f"logs/{night}.csv", 50000)
        if CONTROL:
            must(*train, "--data", "logs")
        else:
            must(*train, "--data", f"logs/{night}.csv", "--init", "m", "--accept", "volume")
        ratios.append(predict("m", "test.csv").mean() / rate)
    error = np.sqrt(np.mean(np.log(ratios) ** 2))
    end(
        1 if error > 0.08 else 0,
        f"calibration {first:.2f} from the history; then from {min(ratios):.2f} to "
        f"{max(ratios):.2f} in twelve nights, typically {error:.0%} off",
    )
