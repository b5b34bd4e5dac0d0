#!/usr/bin/python3
"""A job is submitted from a machine whose clock is ahead. It must not replace the model of a later job."""

import glob
import json
import threading

import rig
from rig import CONTROL, NIGHTJAR, S3, CannotJudge, main, until


def case():
    one, two = rig.nights(2)
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not library:
        raise CannotJudge("libfaketime is not installed")
    s3, go, jobs = S3(), threading.Event(), []
    s3.objects["one"] = open(one, "rb").read()

    def training():
        return jobs and "Starting job" in jobs[0].text

    def slow(request, serve):  # Only makes the first job last longer than the second.
        if training():
            go.wait(30)
        return serve()

    s3.hook = slow
    clock = (
        []
        if CONTROL
        else [
            "env",
            "LD_PRELOAD=" + library[0],
            "FAKETIME=+30",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "NO_FAKE_STAT=1",
        ]
    )
    jobs.append(
        rig.spawn(
            [
                *clock,
                NIGHTJAR,
                "train",
                "--format",
                "criteo",
                "--data",
                "s3://bucket/one",
                "--out",
                "m",
                "--state",
                "a",
            ]
        )
    )
    until(training, 30, "the first job to start")
    rig.must("train", "--format", "criteo", "--data", two, "--out", "m", "--state", "b")
    go.set()
    code, text = rig.finish(jobs[0])
    current = json.load(open(rig.path("m", "report.json")))["inputs"]["data"]
    return current != [
        two
    ], f"the earlier job gave exit {code}, and the current model is that of {current}"


main(case)
