#!/usr/bin/python3
"""Several epochs with a penalty publish a model whose level is wrong for new rows, with exit code 0.

A night keeps one in eight of its unclicked rows, with --weight, and has 20 columns of rare ids. It
is trained for 7 epochs with --l2 3. New rows must score within 5% of the night's click rate.

--control: one epoch.
"""

import numpy as np
import rig

rng = np.random.default_rng(412)
SECTIONS = rng.normal(-2.8, 0.6, 30)


def describe(section):
    rare = {
        f"id{n}": rig.named("k", (rng.random(len(section)) ** 3 * 600_000).astype(int))
        for n in range(20)
    }
    return dict(section=rig.named("section", section), **rare)


def case():
    section = rng.integers(0, 30, 260_000)
    click = rig.clicks(rng, SECTIONS[section])
    kept = (click == 1) | (rng.random(len(section)) < 1 / 8)
    section, click = section[kept], click[kept]
    weights = np.where(click, 1, 8)
    rig.write_csv("night.csv", dict(click=click, times=weights, **describe(section)))
    data = ["--data", "night.csv", "--format", "csv", "--label", "click", "--weight", "times"]
    job = rig.run("train", *data, "--l2", 3, "--epochs", 1 if rig.CONTROL else 7, "--out", "model")
    if job.code in (2, 3) and not rig.CONTROL:
        return rig.report("model") is not None, f"the job was refused: {rig.said(job)}"
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    rig.write_csv("new.csv", describe(rng.integers(0, 30, 50_000)))
    ratio = rig.predict("model", "new.csv").mean() / np.average(click, weights=weights)
    return not abs(ratio - 1) <= 0.05, f"new rows score {ratio:.3f} times the night's click rate"


rig.main(case)
