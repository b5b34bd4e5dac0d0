#!/usr/bin/python3
"""--data names the logs through a symbolic link, and --out lies inside them."""

import os
import random

from rig import CONTROL, end, train, write_rows

random.seed(1)


def add_day(day):
    write_rows(
        f"logs/{day}.txt",
        None,
        ([f"{int(random.random() < 0.2)} {random.randrange(500)}:1"] for _ in range(50000)),
    )


add_day(1)
os.symlink("logs", "current")
options = [
    "--data",
    "logs" if CONTROL else "current",
    "--format",
    "libsvm",
    "--out",
    "logs/model",
    "--state",
    "state",
]
code, _, message = train(*options)
if code != 0:
    end(0 if code == 2 and "inside" in message else 2, message)
add_day(2)
code, report, message = train(*options)
end(
    1,
    f"not refused; the next run exits {code}, having read "
    f"{report.get('inputs', {}).get('files')} files for 2 and skipped {report.get('rows_skipped')} lines",
)
