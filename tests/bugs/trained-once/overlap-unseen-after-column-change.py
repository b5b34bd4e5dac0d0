#!/usr/bin/python3
"""Rows that the model holds are trained again and published, if the export has gained a column.

The second night repeats the last two of the first night's four hours, now with one more column.
`train` exits 0 with only a note. Without the new column it exits 2 and names the files.

--control: no new column.
"""

import numpy as np
import rig

rng = np.random.default_rng(17)


def case():
    hours = []
    for _ in range(6):
        site, user = rng.integers(0, 20, 10_000), rng.integers(0, 10**6, 10_000)
        click = rig.clicks(rng, site / 10 - 2.5)
        hours.append(dict(click=click, site=rig.named("s", site), user=rig.named("u", user)))
    for hour in range(4):
        rig.write_csv(f"mon/{hour}.csv", hours[hour])
        more = {} if rig.CONTROL else dict(device=rig.named("d", rng.integers(0, 4, 10_000)))
        rig.write_csv(f"tue/{hour + 2}.csv", hours[hour + 2] | more)
    words = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    rig.must("train", "--data", "mon", *words)
    job = rig.run("train", "--data", "tue", *words)
    if job.code not in (0, 2, 3):
        raise rig.CannotJudge(rig.said(job))
    version = rig.report("m")["version"]
    return (
        version != 1,
        f"20000 of 40000 rows are repeats: exit {job.code}, version {version} is current",
    )


rig.main(case)
