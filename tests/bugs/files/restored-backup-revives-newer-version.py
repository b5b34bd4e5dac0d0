#!/usr/bin/python3
"""A version that the operator undid with a backup becomes current again.

The model's folder is backed up at version 2. Version 3 is published, and the backup is copied over
the folder, so that 2 is current. Then report.json is lost. `rollback` exits 0 and makes 3 current.

--control: the backup is restored into an empty folder.
"""

import os
import shutil

import rig


def case():
    one, two, three = rig.nights(3)
    rig.must(*rig.night(one, "m"))
    rig.must(*rig.night(two, "m"))
    rig.call("tar", "-cf", "backup.tar", "m")
    rig.must(*rig.night(three, "m"))
    if rig.CONTROL:
        shutil.rmtree("m")
    rig.call("tar", "-xf", "backup.tar")
    if rig.versions("m").get(2) != "current":
        raise rig.CannotJudge(f"the restore gave {rig.versions('m')}")
    os.remove("m/report.json")
    back = rig.run("rollback", "m")
    if back.code != 0 and rig.report("m") is None:
        back = rig.must("rollback", "m", 2)
    version = rig.report("m")["version"]
    return (
        version != 2,
        f"2 was current, and rollback restored {version}: {rig.last_line(back.text)}",
    )


rig.main(case)
