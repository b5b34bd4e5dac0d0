#!/usr/bin/python3
"""A param's URL has a token with an unescaped slash, and no user. report.json must not show it. Nothing connects to
the URL.

--control: the slash is escaped.
"""

import rig

rig.write("job.toml", rig.COUNTER)
param = f"--param=hub=https://hunter2{'%2F' if rig.CONTROL else '/'}x@hub.invalid/tables"
job = rig.run_worker("import nightjar\nnightjar.join().finish()", "--out=m", "--workers=1", param)
if job.code != 0:
    rig.give_up(rig.said(job))
report = rig.report("m")
rig.conclude("hunter2" in str(report), f"the report has {report['params']}")
