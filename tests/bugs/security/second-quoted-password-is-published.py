#!/usr/bin/python3
"""report.json shows two params' passwords. One has a quote and a comma, and any earlier quote in the
param passes for the one that it closes. The other is in JSON whose writer escapes slashes, as pandas
and PHP do. Nothing connects to the URLs.

--control: there is no quote and no escape.
"""

import rig


def case():
    rig.write("job.toml", rig.COUNTER)
    params = [
        "dbs=postgres://ads:Abc',hunter2@a.invalid,postgres://ads:Abc',hunter2@b.invalid",
        r'config={"db":"postgres:\/\/ads:hunter2@a.invalid\/clicks"}',
    ]
    if rig.CONTROL:
        params = [param.replace("'", "").replace("\\", "") for param in params]
    options = ["--out=m", "--workers=1", *(f"--param={param}" for param in params)]
    job = rig.run_worker("import nightjar\nnightjar.join().finish()", *options, seconds=250)
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    report = rig.report("m")
    return "hunter2" in str(report), f"the report has {report['params']}"


rig.main(case)
