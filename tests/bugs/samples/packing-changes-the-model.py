#!/usr/bin/python3
"""The same rows give the same types and calibration, however they are packed into files.

A night and two weeks are each trained as one plain file, one archive, archives for each host, parts that
are sorted by a number, and Parquet. Every model must be calibrated by the hour, by the day and by that
number, and must have the plain file's types. For histories under `fm` and `deep`, see
week-in-order-teaches-wrong-hours.

Kind: wrong answer.
--control: only the plain file.
"""

import gzip
import os
import re
import shutil

import rig

rig.need_pyarrow()
import numpy as np  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.csv  # noqa: E402
import pyarrow.parquet  # noqa: E402

ROWS, NEW_ROWS = 400_000, 50_000
# One day in time order leaves the hours 5 to 12% off, in any packing.
MOST_ERROR = dict(hour=0.17, day=0.12, latitude=0.12)
OPTIONS = ["--label", "click", "--ignore", "agent"]
rig.allow_commands(170)
rng = np.random.default_rng(1)


def draw(rows, days):
    """Returns the rows, their true chances, and the groups by which they are judged."""
    seconds = np.sort(rng.integers(0, days * 86400, rows))
    site, north = rng.integers(0, 20, rows), rng.normal(size=rows)
    margins = site / 20 - 1.5 + 0.4 * np.sin(2 * np.pi * seconds / 86400) - 0.5 * north
    margins += 0.4 * (seconds // 86400 % 7 >= 5)
    columns = dict(
        click=rig.clicks(rng, margins),
        time=(np.datetime64("2026-09-07T00:00:00") + seconds).astype(str),
        site=rig.named("s", site),
        latitude=np.round(48 + north, 4),
        agent=pa.repeat("Browser/1.0 " * 36, rows),  # Even 70 archives are then large.
    )
    groups = dict(
        hour=seconds // 10800 % 8,
        day=seconds // 86400 % 7,
        latitude=np.digitize(north, [-0.7, 0, 0.7]),
    )
    return pa.table(columns), rig.sigmoid(margins), groups


def write_gzip(table, path):
    with gzip.open(path, "wb", 1) as file:
        pa.csv.write_csv(table, file)


# The writer, the number of files, and the column by which each is sorted.
PACKINGS = {
    "plain": (pa.csv.write_csv, 1, "time"),
    "one gzip": (write_gzip, 1, "time"),
    "gzip of 70 hosts": (write_gzip, 70, "time"),
    "32 sorted parts": (pa.csv.write_csv, 32, "latitude"),
    "70 sorted gzips": (write_gzip, 70, "latitude"),
    "79 sorted Parquet files": (pa.parquet.write_table, 79, "latitude"),
}

wrong, worst = [], 0
for days, models in (1, ["fm", "deep"]), (14, ["lr"]):
    table, _, _ = draw(ROWS, days)
    new, chances, groups = draw(NEW_ROWS, days)
    pa.csv.write_csv(new.drop_columns("agent"), "new.csv")
    plain_types = {}
    for packing, (write, files, key) in list(PACKINGS.items())[: 1 if rig.CONTROL else None]:
        os.mkdir("logs")
        parts = rng.integers(0, files, ROWS)
        for part in range(files):
            write(table.filter(parts == part).sort_by(key), f"logs/part-{part}")
        for model in models:
            data = ["--data", "logs", "--format", "parquet" if "Parquet" in packing else "csv"]
            said = rig.must("train", *data, *OPTIONS, "--model", model, "--out", "m", "--fresh").err
            types = re.findall("^Columns: .*", said, re.MULTILINE)
            case = f"{model}, {days} days, {packing}"
            if not types or types != plain_types.setdefault(model, types):
                wrong.append(f"{case}: types {types}")
            scores = rig.predict("m", "new.csv")
            for name, group in groups.items():
                ratios = np.bincount(group, scores) / np.bincount(group, chances)
                error = np.abs(ratios - 1).max()
                print(f"{case}: {error:.3f} by {name}")
                worst = max(worst, error)
                if error > MOST_ERROR[name]:
                    wrong.append(f"{case}: {error:.0%} by {name}")
            shutil.rmtree("m")
        shutil.rmtree("logs")
rig.end(bool(wrong), "; ".join([f"the worst group is {worst:.1%} off", *wrong]))
