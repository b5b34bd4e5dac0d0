#!/usr/bin/python3
"""A file arrives in --data while a job runs, and the command is given again. If that command exits 0,
the model must hold the new file. --control gives it again only after the first job has ended."""

import os

import rig
from rig import CONTROL, main


def case():
    rig.days(2, 100000)
    store = rig.Etcd().url
    rig.agents(store, 3)
    os.mkdir(rig.path("logs"))
    os.rename(rig.path("days/1/train/part-00000.tsv"), rig.path("logs/a.tsv"))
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
    first = rig.start(*command)
    rig.await_rows(store)
    if CONTROL:
        first.wait()
    os.rename(rig.path("days/2/train/part-00001.tsv"), rig.path("logs/b.tsv"))
    second = rig.run(*command, seconds=150)
    first.wait()
    report = rig.report("model")
    rows, files = (report["rows"], report["inputs"]["files"]) if report else (0, 0)
    return (
        second.code == 0 and rows != 200000,
        f"with 2 files and 200000 rows in --data, train exited {second.code}; "
        f"the model holds {files} file(s) and {rows} rows",
    )


main(case)
