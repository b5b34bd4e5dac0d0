#!/usr/bin/python3
"""A night is delivered again, recompressed, so the repeat is found after training. Two commands follow
that job. Both must exit 0. --control: the night is a new one."""

import glob
import gzip
import os

import rig
from rig import CONTROL, CannotJudge, main, until


def case():
    rig.days(2, 20000)
    store = rig.Etcd().url
    rig.agents(store, 3)
    common = ["--format", "criteo", "--init", "m", "--out", "m", "--store", store]
    rig.must("train", "--data", "days/1/train", *common)
    (source,) = glob.glob(rig.path("days", "2" if CONTROL else "1", "train", "*"))
    os.mkdir(rig.path("again"))
    with open(source, "rb") as plain, gzip.open(rig.path("again", "part.gz"), "wb") as packed:
        packed.write(plain.read())
    command = ["train", "--data", "again", *common, "--step-rows", 10]
    first = rig.start(*command)
    until(lambda: "Starting job" in first.err, 40, "the job's start", every=0.1)
    second = rig.start(*command)
    codes = [first.wait(), second.wait()]
    if "Following job" not in second.err:
        raise CannotJudge("the second command did not follow the job")
    return any(codes), f"the commands exited {codes}: {(first if first.code else second).last}"


main(case)
