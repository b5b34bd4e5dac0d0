#!/usr/bin/python3
"""A job file has one key of 200,000 dotted parts. It must be refused with exit 2. --control has 1,000."""

import resource

import rig
from rig import CONTROL, main


def case():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with open(rig.path("job.toml"), "w") as f:
        f.write("a." * (1000 if CONTROL else 200000) + "b = 1\n")
    p = rig.run("train", "job.toml")
    return p.code != 2, f"exit {p.code}: {p.last[:100]}"


main(case)
