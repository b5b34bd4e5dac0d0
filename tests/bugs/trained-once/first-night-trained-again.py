#!/usr/bin/python3
"""A folder's first job is interrupted between writing versions/1.json and report.json.

The same command should resume it. --control interrupts it one rename earlier. Needs a C compiler.
"""

import rig
from rig import CONTROL, main, night


def case():
    (one,) = rig.nights(1)
    words = night(one, rig.path("m"))
    code = rig.interrupt_at_rename("1.json" if CONTROL else "report.json", *words)
    again = rig.must(*words).text
    resumed = "Resuming job" in again
    return (
        not resumed,
        f"exit {code}; the same command {'resumed' if resumed else 'started a new job'}; "
        f"versions {rig.versions(rig.path('m'))}",
    )


main(case)
