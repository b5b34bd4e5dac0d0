#!/usr/bin/python3
"""Release 0.4.0 trained a night with rows in region=north, and none in region=south. On the first night after the
upgrade, north is not mounted. That night must be refused, whether or not the old night's files are there. South's
empty folder must pass, as the job says that it may be empty.

--control: north is mounted.
"""

import os

import rig


def night(north, without_old_north=False):
    with rig.scratch():
        rig.unpack_old_night()
        if without_old_north:
            os.remove("mon/region=north/part")
        regions = {"east": range(2000, 2300), "north": north, "south": []}
        job = rig.follow_old_night(
            "tue", regions, "--accept=uncompared", "--may-be-empty=region=south"
        )
    if job.code != 0 and "region=north/ has no files" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code


def case():
    codes = [night(range(2300, 2600))]
    if not rig.CONTROL:
        codes += [night([]), night([], without_old_north=True)]
    return codes not in ([0], [0, 2, 2]), f"the exit codes are {codes}"


rig.main(case)
