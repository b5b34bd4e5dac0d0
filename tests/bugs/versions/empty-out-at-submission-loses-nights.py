#!/usr/bin/python3
"""The models' share is absent when night 4 is submitted, and is back before the night is published.
The first three nights must stay in the model. With --control the share never goes."""

import os

import rig
from rig import CONTROL, CannotJudge, last_line, main, night, until


def case():
    days = rig.nights(4, 100000)
    for day in days[:3]:
        rig.must(*night(day, "share/m", "--state", "state", "--keep", 0))
    if not CONTROL:
        os.rename(rig.path("share"), rig.path("away"))
        os.mkdir(rig.path("share"))
    rig.apply_brake()
    job = rig.start(*night(days[3], "share/m", "--state", "state4", "--step-rows", 16))
    until(
        lambda: '"running"' in rig.run("status", "--state", "state4", "--json").text, 30, "training"
    )
    if not CONTROL:
        if os.path.exists(rig.path("share/m/report.json")):
            raise CannotJudge("the night ended too soon")
        os.rename(rig.path("share"), rig.path("mount-point"))
        os.rename(rig.path("away"), rig.path("share"))
    rig.release_brake()
    code, text = rig.finish(job)
    report = rig.report("share/m")
    return report["parent"] is None, (
        f"exit {code}; version {report['version']} is current, with parent {report['parent'] and report['parent']['version']}; "
        f"the folder keeps {rig.versions('share/m')}; {last_line(text)}"
    )


main(case)
