#!/usr/bin/python3
"""A night is delivered again, recompressed, so the repeat is found after training. Two commands follow
that job. Both must exit 0. --control: the night is a new one."""

import glob
import gzip
import os

from rig.jobs_rig import CONTROL, CannotJudge, main, until


def case(r):
    r.days(2, 20000)
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)
    common = ["--format", "criteo", "--init", "m", "--out", "m", "--store", store]
    r.must("train", "--data", "days/1/train", *common)
    (source,) = glob.glob(r.path("days", "2" if CONTROL else "1", "train", "*"))
    os.mkdir(r.path("again"))
    with open(source, "rb") as plain, gzip.open(r.path("again", "part.gz"), "wb") as packed:
        packed.write(plain.read())
    command = ["train", "--data", "again", *common, "--step-rows", 10]
    first = r.start(*command)
    until("the job's start", lambda: "Starting job" in first.err)
    second = r.start(*command)
    codes = [first.wait(), second.wait()]
    if "Following job" not in second.err:
        raise CannotJudge("the second command did not follow the job")
    return any(codes), f"the commands exited {codes}: {(first if first.code else second).last}"


main(case)
