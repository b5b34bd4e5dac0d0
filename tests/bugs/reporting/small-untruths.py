#!/usr/bin/python3
"""--version must name the changelog's release, a job's CPU time must include the Parquet reader's, and
`cancel --discard` must not claim to have discarded a job that has published."""

import contextlib
import ctypes
import os
import re
import resource

import rig
from rig import CannotJudge, main

PR_SET_CHILD_SUBREAPER = 36
# Long values in Brotli make the reader do most of the work.
WRITE = """
import pyarrow as pa, pyarrow.parquet as pq, random
words = [f"{random.random():.6f} {n}" for n in range(20000)]
notes = pa.array(["|".join(random.choices(words, k=60)) for _ in range(5000)])
part = pa.table({"click": [n % 3 // 2 for n in range(5000)], "note": notes})
pq.write_table(part, "day.parquet", compression="brotli", compression_level=1, use_dictionary=False)
"""


def cpu_seconds_of_ended_descendants():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def case():
    wrong = []
    with open(rig.ROOT + "/CHANGELOG.md") as file:
        release = re.search(r"^## ([0-9.]+)", file.read(), re.M)[1]
    if (version := rig.must("--version").out.split()[1]) != release:
        wrong.append(f"--version says {version}")

    if os.path.exists(rig.PYARROW_PYTHON):
        if rig.spawn([rig.PYARROW_PYTHON, "-c", WRITE]).wait() != 0:
            raise CannotJudge("no Parquet file was written")
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
        before = cpu_seconds_of_ended_descendants()
        job = ["--data", "day.parquet", "--label", "click", "--epochs", 100, "--accept", "all"]
        rig.must("train", *job, "--out", "timed", seconds=200)
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()
        share = rig.report("timed")["cpu_seconds"] / (cpu_seconds_of_ended_descendants() - before)
        print(f"the report has {share:.0%} of the CPU time")
        if share < 0.6:
            wrong.append("the CPU time is too low")

    rig.days(1, 2000)
    store = rig.Etcd().url
    rig.agents(store, 2)
    rig.must(
        "train", "--data", "days/1/train", "--format", "criteo", "--out", "m", "--store", store
    )
    if "Discarded" in rig.run("cancel", "--discard", "--store", store).out:
        wrong.append("a published job was 'Discarded'")
    return bool(wrong), "; ".join(wrong) or "all three are true"


main(case)
