#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A web server that does not sync loses power just after a night was confirmed, so the night's files are empty. Its
input has been deleted since. The night must still come back. --control: the files were written out."""

import glob
import os

import rig
from rig import CONTROL, Nginx, last_line, main


def case():
    web = Nginx()
    out = web.url + "/models/m"

    def files():
        return set(glob.glob(web.files + "/models/m/*/*"))

    rig.must(*rig.counted(0, out))
    written_out = files()
    rig.must(*rig.counted(1, out))
    os.remove(rig.path("night-1.csv"))
    for path in [] if CONTROL else [*(files() - written_out), web.files + "/models/m/report.json"]:
        os.truncate(path, 0)
    said = rig.run("rollback", out).text if rig.run("dump", out).code != 0 else ""
    rows = rig.rows(out)
    return rows != 2000, f"of 2000 confirmed rows, the model holds {rows}: {last_line(said)}"


main(case)
