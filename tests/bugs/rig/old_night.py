"""The series of tests/released/make_own_parser.py: release 0.4.0 trained the ids 1000 to 1599."""

import os
import tarfile

from .places import ROOT
from .processes import run, write


def unpack_old_night():
    with tarfile.open(f"{ROOT}/tests/released/0.4.0-own-parser.tar.xz") as archive:
        archive.extractall()


def follow_old_night(day, regions, *more):
    """Trains a night into that series. `regions` maps each name to its ids."""
    for region, ids in regions.items():
        os.makedirs(f"{day}/region={region}", exist_ok=True)
        if ids:
            write(f"{day}/region={region}/part", "".join(f"{i % 2} 1:{i}\n" for i in ids))
    options = [f"--data={day}", "--format=libsvm", "--workers=1", "--init=m", "--out=m", *more]
    return run("run", "job.toml", *options, "--", "/usr/bin/python3", "worker.py")
