"""A folder of hourly logs, and the one command that follows it with --only-new."""

import gzip
import json
import os
import time
from pathlib import Path

import numpy as np

from rig import must, predict, report, run

ROWS = 3000
SITES = np.random.default_rng(0).normal(0, 0.7, 40)


def text_of(hour, rows=ROWS, click_share=1.0, seed=0):
    """`hour` counts from a Monday's midnight."""
    rng = np.random.default_rng([hour, rows, seed])
    site, user = rng.integers(0, 40, rows), rng.integers(0, 20000, rows)
    odds = np.exp(-1.5 + SITES[site])
    clicks = rng.random(rows) < click_share * odds / (1 + odds)
    lines = (f"{int(c)},s{s},u{u}\n" for c, s, u in zip(clicks, site, user, strict=True))
    return "click,site,user\n" + "".join(lines)


def place_of(hour, name="part-0.csv"):
    return Path(f"logs/date=2024-09-{9 + hour // 24:02}/hour={hour % 24:02}/{name}")


def deliver(file, content, age=60):
    """The file is a minute old, so that no command waits to see whether it grows."""
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(content.encode() if isinstance(content, str) else content)
    os.utime(file, (time.time() - age,) * 2)
    return file


def write_hour(hour, name="part-0.csv", **how):
    text = text_of(hour, **how).encode()
    return deliver(place_of(hour, name), gzip.compress(text) if name.endswith(".gz") else text)


def write_plain_hour(hour, **how):
    """As write_hour, in a folder without partitions."""
    return deliver(Path(f"logs/clicks-{1725840000 + 3600 * hour}.csv"), text_of(hour, **how))


def command(*more, model="model"):
    places = ["--data", "logs", "--only-new", "--init", model, "--out", model]
    return [
        "train",
        "--format=csv",
        "--label=click",
        *places,
        "--workers",
        1,
        "--servers",
        2,
        *more,
    ]


def cron(*more, **how):
    return run(*command(*more, **how))


def rows_held(model="model"):
    return int(report(model)["model"]["job"]["series"]["rows"])


def predicted_over_true(model="model"):
    """On a sound day that the model has not had."""
    for hour in range(24):
        deliver(Path(f"later/hour={hour:02}/part-0.csv"), text_of(100 + hour))
    lines = (line for file in Path("later").glob("*/*") for line in file.read_text().splitlines())
    return predict(model, "later").sum() / sum(line.startswith("1") for line in lines)


def published_files(model="model"):
    """The input of the current version and of those before it."""
    listed = json.loads(must("versions", model, "--json").out)
    kept = [entry["version"] for entry in listed if entry["state"] in ("current", "earlier")]
    reports = (json.loads(Path(model, "versions", f"{n}.json").read_text()) for n in kept)
    return {Path(file) for own in reports for file in own["inputs"]["data"]}
