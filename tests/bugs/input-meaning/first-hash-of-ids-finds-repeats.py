#!/usr/bin/python3
"""Commit 2f8793e8 began a series whose --id has a time in the zone of Berlin, and stored hashes that
took the zone for text. That night must not be trained again: not as a copy, in part, or as Parquet.
A new night must pass, and is from then on known in any zone.

With NIGHTJAR_BUILD naming a build of that commit, NIGHTJAR_REMAKE=1 wrote the stored series.

--control: only the new night is tried.
"""

import rig

rig.need_pyarrow()

import os  # noqa: E402
import tarfile  # noqa: E402

import pandas as pd  # noqa: E402

rig.begin(100)
STORED = f"{rig.ROOT}/tests/released/zoned-ids.tar.xz"


def night(day):
    rows = pd.Series(range(1000 * day, 1000 * day + 600))
    times = pd.date_range(f"2024-03-{day:02}", periods=len(rows), freq="144s", tz="Europe/Berlin")
    clicks = (rows * 7919 % 101 < 10 + 3 * (rows % 7)).astype(int)
    sites, users = "s" + (rows % 7).astype(str), "u" + (rows * 37 % 53).astype(str)
    return pd.DataFrame({"click": clicks, "ts": times, "site": sites, "user": users})


def train(name, frame):
    (frame.to_csv if name.endswith(".csv") else frame.to_parquet)(name, index=False)
    options = "--format csv --label click --id user,ts --workers 1 --servers 2 --accept all".split()
    job = rig.run("train", "--data", name, *options, "--init", "m", "--out", "m")
    if not rig.report("m"):
        rig.give_up(rig.said(job))
    return job, int(rig.report("m")["model"]["job"]["series"]["rows"])


if os.environ.get("NIGHTJAR_REMAKE"):
    train("first.csv", night(4))
    with tarfile.open(STORED, "w:xz") as archive:
        archive.add("m")
    rig.conclude(False, "remade")
with tarfile.open(STORED) as archive:
    archive.extractall()

# Each delivery, with the exit codes that it may get and the rows that the series must then hold.
repeats = [
    ("copy.csv", night(4)[::-1], {0}, 600),
    ("part.csv", pd.concat([night(4)[-20:], night(5)]), {2}, 600),
    ("moved.parquet", night(4), {0, 2}, 600),
]
later = [
    ("next.csv", night(5), {0}, 1200),
    ("next.parquet", night(5), {0}, 1200),
    ("again.csv", night(4)[:20], {2}, 1200),
]
for name, frame, codes, rows in later[:1] if rig.CONTROL else repeats + later:
    job, held = train(name, frame)
    if job.code not in codes or held != rows:
        rig.conclude(
            True, f"{name} exited {job.code}, and the series holds {held} rows: {job.last}"
        )
rig.conclude(False, "every repeat was found")
