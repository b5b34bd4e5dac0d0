#!/usr/bin/python3
"""A late MOVE deletes report.json on a web server after a rollback, and its master is dead. Readers must still get
the version that the rollback chose, and the next job must go on from it.

--control: report.json stays.
"""

from pathlib import Path

import rig

web = rig.Nginx()
out = rig.Proxy(web.port).url + "/models/m"
report = Path(web.files, "models/m/report.json")
for number in range(2):
    rig.must(*rig.counted(number, out))
rig.must("rollback", out)
before = rig.must("dump", out).out
if not rig.CONTROL:
    report.unlink()
if (read := rig.run("dump", out)).code != 0 or read.out != before:
    rig.end(1, f"a reader exits {read.code}: {read.last}")
if (job := rig.run(*rig.counted(2, out))).code != 0:
    rig.end(1, f"the next job exits {job.code}: {job.last}")
rows, states = rig.rows(out), rig.versions(out)
rig.end(
    rows != 2000 or not report.exists(), f"the model has {rows} rows, and its versions are {states}"
)
