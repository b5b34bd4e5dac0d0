#!/usr/bin/python3
"""The models' share is absent when night 4 is submitted, and is back before the night is published.
The first three nights must stay in the model. With --control the share never goes."""

import os

from rig.case_rig import CONTROL, CannotJudge, last_line, main, night, until


def case(r):
    days = r.nights(4, 100000)
    for day in days[:3]:
        r.must(*night(day, "share/m", "--state", "state", "--keep", 0))
    if not CONTROL:
        os.rename(r.path("share"), r.path("away"))
        os.mkdir(r.path("share"))
    job = r.start(*night(days[3], "share/m", "--state", "state4", "--step-rows", 16))
    until(lambda: '"running"' in r.run("status", "--state", "state4", "--json")[1], 30, "training")
    if not CONTROL:
        if os.path.exists(r.path("share/m/report.json")):
            raise CannotJudge("the night ended too soon")
        os.rename(r.path("share"), r.path("mount-point"))
        os.rename(r.path("away"), r.path("share"))
    code, text = r.finish(job)
    report = r.report("share/m")
    return report["parent"] is None, (
        f"exit {code}; version {report['version']} is current, with parent {report['parent'] and report['parent']['version']}; "
        f"the folder keeps {r.versions('share/m')}; {last_line(text)}"
    )


main(case)
