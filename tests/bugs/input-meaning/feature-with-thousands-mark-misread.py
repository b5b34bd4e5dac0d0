#!/usr/bin/python3
"""A feature has whole prices such as `987 €` and `1.534 €`. The larger were learnt as fractions, so a
caller's 1534 fell into a bucket without a weight. The job must be refused, or score that price rightly.
Seconds with three decimals, among which a limit is written `30`, must still be read.

--control: the prices have no point.
"""

import numpy as np
import rig

import nightjar

rig.begin(100)
rng = np.random.default_rng(0)
prices = rng.integers(100, 2000, 20_000)
mark = "" if rig.CONTROL else "."
log = {"click": rig.clicks(rng, 3.0 * (prices >= 1024) - 3)}
log["seconds"] = [f"{own:.3f}" if own < 30 else "30" for own in rng.uniform(1, 35, len(prices))]
rig.write_csv("seconds.csv", log)
options = "--format csv --label click --accept all".split()
if (job := rig.run("train", "--data", "seconds.csv", *options, "--out", "s")).code != 0:
    rig.conclude(True, f"the seconds were refused: {job.last}")
rig.write_csv("night.csv", log | {"price": [f"{own:,} €".replace(",", mark) for own in prices]})
job = rig.run("train", "--data", "night.csv", *options, "--out", "m")
if job.code == 2 and "separator of thousands" in job.err and not rig.CONTROL:
    rig.conclude(False, f"refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
score = nightjar.load("m").predict({"price": [1534], "seconds": [10.5]})[0]
rig.conclude(abs(score - 0.5) > 0.1, f"the price 1534 scores {score:.2f}, and the truth is 0.5")
