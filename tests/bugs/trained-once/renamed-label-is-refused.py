#!/usr/bin/python3
"""A new night is refused as `uncompared` because its label column has another name.

No row's hash depends on that name, so the rows are compared all the same, and the reason given, that
they "would be trained twice", is untrue. Release 0.4.0 trains this night.

--control: the column keeps its name.
"""

import rig


def night(name, label):
    rig.write_rows(name, [label, "row"], ((n % 2, f"{name}{n}") for n in range(1000)))
    words = ["--format=csv", "--model=count", "--init=m", "--out=m", "--workers=1", "--servers=2"]
    return ["train", "--data", name, "--label", label, *words]


def case():
    rig.allow_commands(250)
    rig.must(*night("mon", "click"))
    job = rig.run(*night("tue", "click" if rig.CONTROL else "clicked"))
    if job.code != 0 and "uncompared" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code != 0, f"the second night exits {job.code}: {job.last}"


rig.main(case)
