#!/usr/bin/python3
"""Hourly folders such as `2027-01-05 07` are served by nginx. A night without 8 of its hours must be refused, as from a path."""

import os

import rig
from rig import CONTROL, CannotJudge, Nginx, last_line, main, night


def case():
    lines = [line for path in rig.nights(1, 120000) for line in open(path)]
    web = Nginx()
    for day in (1, 2, 3):
        for hour in range(24 if day < 3 else 16):
            folder = os.path.join(web.files, f"night{day}", f"2027-01-0{day} {hour:02d}")
            os.makedirs(folder)
            count = 800 + 60 * hour
            open(os.path.join(folder, "clicks.tsv"), "w").writelines(lines[:count])
            del lines[:count]
    base = web.files if CONTROL else web.url
    for day in (1, 2):
        rig.must(*night(f"{base}/night{day}", "m"))
    code, text = rig.outcome(*night(f"{base}/night3", "m"))
    if code != 0 and "hours" not in text:
        raise CannotJudge(f"exit {code}: {text[-300:]}")
    return (
        code == 0,
        f"the night without hours 16-23 gave exit {code}: {text[:190] if code else last_line(text)}",
    )


main(case)
