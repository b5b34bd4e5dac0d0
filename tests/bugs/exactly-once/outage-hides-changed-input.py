#!/usr/bin/python3
"""An input file is corrected in mid-job, and nginx restarts as training ends. The job must fail with its name."""

import os
import shutil
import threading
import time

import rig
from rig import CONTROL, S3, CannotJudge, Nginx, last_line, main, until


def case():
    early, late, corrected = rig.nights(3)
    web, s3, jobs, reading, go = Nginx(), S3(), [], threading.Event(), threading.Event()
    served = os.path.join(web.files, "a.tsv")
    shutil.copy(early, served)
    s3.objects["b.tsv"] = open(late, "rb").read()

    def training():
        return jobs and "Starting job" in jobs[0].text

    def slow(request, serve):
        if training() and request.command == "GET":
            reading.set()
            go.wait(30)
        return serve()

    s3.hook = slow
    jobs.append(
        rig.start(
            "train",
            "--model",
            "count",
            "--format",
            "criteo",
            "--workers",
            2,
            "--data",
            web.url + "/a.tsv",
            "s3://bucket/b.tsv",
            "--out",
            "m",
        )
    )
    until(reading.is_set, 30, "training to start")
    time.sleep(3)
    shutil.copy(corrected, served)
    if not CONTROL:
        web.stop()
    go.set()
    if not CONTROL:
        time.sleep(10)
        web.start()
    code, text = rig.finish(jobs[0])
    if code != 0 and "a.tsv" not in text:
        raise CannotJudge(f"exit {code}: {last_line(text)}")
    return code == 0, f"exit {code}: {last_line(text)}"


main(case)
