"""A folder of hourly logs, and the command that follows it with --only-new."""

import os
import time
from pathlib import Path

import numpy as np

import rig

SITES = np.random.default_rng(0).normal(-1.5, 0.7, 40)


def write_hour(hour, kept_clicks=1.0, folder="logs"):
    """The file is a minute old, so that no command waits to see whether it grows."""
    rng, file = np.random.default_rng(hour), Path(folder, f"clicks-{hour:03}.csv").absolute()
    site, user = rng.integers(0, 40, 3000), rng.integers(0, 20_000, 3000)
    click = rig.clicks(rng, SITES[site]) * (rng.random(3000) < kept_clicks)
    rig.write_csv(
        str(file), dict(click=click, site=rig.named("s", site), user=rig.named("u", user))
    )
    os.utime(file, (time.time() - 60,) * 2)
    return file


def follow(*more, init="live", out="live", data="logs"):
    places = ["--data", data, "--only-new", "--init", init, "--out", out]
    return rig.run("train", "--format=csv", "--label=click", *places, "--workers", 1, *more)


def first_day(*models):
    for hour in range(24):
        write_hour(hour)
    for model in models or ["live"]:
        follow(init=model, out=model).code == 0 or rig.give_up("the first day was not trained")


def rows_held(model="live"):
    return int(rig.report(model)["model"]["job"]["series"]["rows"])


def predicted_over_true(model="live"):
    """On sound hours that the model has not had."""
    files = [write_hour(500 + hour, folder="later") for hour in range(10)]
    clicks = sum(line.startswith("1") for file in files for line in file.read_text().splitlines())
    return rig.predict(model, "later").sum() / clicks
