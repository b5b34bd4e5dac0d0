#!/usr/bin/python3
"""A job that starts from a candidate must be able to make its folder's first publication."""

import os

import rig
from rig import CONTROL, last_line, main


def case():
    days = rig.nights(2, 5000)
    train = ["train", "--format", "criteo", "--out", "m", "--data"]
    rig.must(*train, days[0], *([] if CONTROL else ["--no-publish"]))
    second = [*train, days[1], "--init", "m/versions/1.json"]
    code, text = rig.outcome(*second)
    again, _ = rig.outcome(*second)
    published = os.path.exists(rig.path("m", "report.json"))
    return (
        code != 0 or not published,
        f"exit {code}, and {again} when repeated; published: {published}; {last_line(text)}",
    )


main(case)
