#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. A series of totals has no --id, and keeps `--accept uncompared`. A quarter of the pages
then come again with last night's figures, and are trained twice.

--control: the series has --id, and the night is refused.
"""

import numpy as np
import rig

PAGES = 20_000
rng = np.random.default_rng(0)


def totals(day):
    shown = rng.integers(1, 4, PAGES)
    pages = np.array(rig.named("p", range(PAGES)))
    return dict(click=rng.binomial(shown, 0.1), shown=shown, page=pages, day=np.full(PAGES, day))


def night(name, columns):
    rig.write_csv(name, columns)
    words = ["--format=csv", "--label=click", "--trials=shown", "--ignore=day"]
    words += ["--id=page,day" if rig.CONTROL else "--accept=uncompared"]
    return rig.run("train", "--data", name, *words, "--init=m", "--out=m").code


def case():
    monday, tuesday = totals(1), totals(2)
    night("mon.csv", monday) == 0 or rig.give_up("the first night was not trained")
    is_old = np.arange(PAGES) % 4 == 0
    code = night(
        "tue.csv", {name: np.where(is_old, monday[name], tuesday[name]) for name in monday}
    )
    return code == 0, f"a night with a quarter of the last one's rows exited {code}"


rig.main(case)
