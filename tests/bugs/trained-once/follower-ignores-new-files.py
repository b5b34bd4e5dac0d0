#!/usr/bin/python3
"""A file arrives in --data while a job runs, and the command is given again. If that command exits 0,
the model must hold the new file. --control gives it again only after the first job has ended."""

import os

from rig.jobs_rig import CONTROL, main


def case(r):
    r.days(2, 100000)
    store = "etcd://" + r.etcd()[0]
    r.agents(store, 3)
    os.mkdir(r.path("logs"))
    os.rename(r.path("days/1/train/part-00000.tsv"), r.path("logs/a.tsv"))
    command = [
        "train",
        "--data",
        "logs",
        "--format",
        "criteo",
        "--out",
        "model",
        "--store",
        store,
        "--workers",
        2,
        "--step-rows",
        8,
        "--accept",
        "all",
    ]
    first = r.start(*command)
    r.await_rows(store)
    if CONTROL:
        first.wait()
    os.rename(r.path("days/2/train/part-00001.tsv"), r.path("logs/b.tsv"))
    second = r.run(*command, seconds=150)
    first.wait()
    report = r.report("model")
    rows, files = (report["rows"], report["inputs"]["files"]) if report else (0, 0)
    return (
        second.code == 0 and rows != 200000,
        f"with 2 files and 200000 rows in --data, train exited {second.code}; "
        f"the model holds {files} file(s) and {rows} rows",
    )


main(case)
