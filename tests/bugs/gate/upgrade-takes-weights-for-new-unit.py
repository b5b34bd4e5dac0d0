#!/usr/bin/python3
"""A series with --l1 1, whose clicks weigh 0.02, goes on with the same command after an upgrade.

The second night must keep the first one's weights. tests/released/light-clicks.tar.xz holds that
first night as 0.1.0 (692b20d) and 0.2.0 (71d9c1c) trained it, with `train`, OPTIONS and the file
2027-01-01.csv that is written below. With --control, this release trains both nights.
"""

import os
import shutil
import tarfile

import numpy as np
from rig import CONTROL, ROOT, clicks, end, must, named, scratch, write_csv

ARCHIVE = os.path.join(ROOT, "tests/released/light-clicks.tar.xz")
OPTIONS = ["--format", "csv", "--label", "click", "--weight", "w", "--l1", "1", "--out", "m"]
rng = np.random.default_rng(1)
PLACE, SITE = rng.normal(0, 0.7, 50), rng.normal(0, 0.7, 300)


def write(path, rows):
    place, site = rng.integers(0, 50, rows), rng.integers(0, 300, rows)
    labels = clicks(rng, -1.5 + PLACE[place] + SITE[site])
    weights = np.where(labels, 0.02, 1)
    write_csv(path, dict(click=labels, place=named("p", place), site=named("s", site), w=weights))


def weights_in_use():
    return sum(float(line.split()[2]) != 0 for line in must("dump", "m").stdout.splitlines())


with scratch():
    write("test.csv", 100000)
    write("2027-01-01.csv", 400000)
    write("2027-01-02.csv", 20000)
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall()
    counts = {}
    for release in ["this"] if CONTROL else ["0.1.0", "0.2.0"]:
        if CONTROL:
            must("train", *OPTIONS, "--data", "2027-01-01.csv")
        else:
            os.rename(release, "m")
        before = weights_in_use()
        accept = "volume,uncompared" if release <= "0.2.0" else "volume"  # The changelog's step.
        must("train", *OPTIONS, "--init", "m", "--accept", accept, "--data", "2027-01-02.csv")
        counts[release] = before, weights_in_use()
        shutil.rmtree("m")
    if min(before for before, _ in counts.values()) < 200:
        end(2, f"could not judge: the first night has too few weights: {counts}")
    end(
        int(any(after < 0.9 * before for before, after in counts.values())),
        f"weights before and after the second night: {counts}",
    )
