#!/usr/bin/python3
"""A param's password has a quote and then a comma, both of which a URL allows. report.json shows it.
Nothing connects to the URL.

--control: the password has no quote.
"""

import rig


def case():
    rig.write("job.toml", rig.COUNTER)
    password = "Abc,hunter2" if rig.CONTROL else "Abc',hunter2"
    options = ["--out=m", "--workers=1", f"--param=db=postgres://ads:{password}@db.invalid/clicks"]
    job = rig.run_worker("import nightjar\nnightjar.join().finish()", *options, seconds=250)
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    report = rig.report("m")
    return "hunter2" in str(report), f"the report has {report['params']}"


rig.main(case)
