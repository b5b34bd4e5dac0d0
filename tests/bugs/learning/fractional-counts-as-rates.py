#!/usr/bin/python3
"""With --trials, a count of 0.4 conversions in 900 impressions is read as a rate of 40%.

The same column has counts such as 2.6, which are read as counts. --control keeps whole counts.
"""

import numpy as np
from rig import CONTROL, end, named, predict, report, run, said, scratch, sigmoid, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.5, 50), rng.normal(0, 0.5, 2000)


def totals(rows):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 2000, rows)
    shown = 20 + rng.lognormal(5, 1, rows).astype(int)
    whole = rng.binomial(shown, sigmoid(-5.5 + SITE[site] + AD[ad]))
    # Attribution gives each row a share of the credit for its conversions.
    counts = whole if CONTROL else np.round(whole * rng.uniform(0.2, 1, rows), 2)
    return dict(conversions=counts, impressions=shown, site=named("s", site), ad=named("a", ad))


with scratch():
    train, test = totals(100000), totals(20000)
    write_csv("train.csv", train)
    write_csv("test.csv", test)
    result = run(
        "train",
        "--format",
        "csv",
        "--label",
        "conversions",
        "--trials",
        "impressions",
        "--data",
        "train.csv",
        "--eval",
        "test.csv",
        "--out",
        "m",
    )
    if result.returncode in (2, 3):
        end(0, f"refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    ratio = predict("m", "test.csv") @ test["impressions"] / test["conversions"].sum()
    made = report("m")
    end(
        1 if abs(np.log(ratio)) > 0.2 else 0,
        f"the model predicts {ratio:.2f} times the conversions; the report says calibration "
        f"{made['eval']['calibration']:.3f} and {made['clicks']} clicks, of "
        f"{train['conversions'].sum():.0f}",
    )
