#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""`lr` measures how much rare ids differ only where rows have no weights, and else learns them slowly.

Here every row weighs 1, so `--weight` should change nothing.

--control leaves that option out.
"""

import numpy as np
from rig import CONTROL, CannotJudge, begin, clicks, conclude, named, train, write_csv

begin(240)
rng = np.random.default_rng(1)
effects = rng.normal(0, 1.2, 40_000)
for name, rows in ("night", 150_000), ("test", 50_000):
    user, site = rng.integers([[len(effects)], [10]], size=(2, rows))
    columns = dict(user=named("u", user), site=named("s", site), weight=[1] * rows)
    write_csv(name, dict(click=clicks(rng, effects[user] + 0.1 * site - 2.5), **columns))


def loss_with(out, option):
    words = ["--format=csv", "--label=click", "--data=night", "--eval=test", f"--out={out}"]
    code, report, last = train(*words, option)
    if code != 0:
        raise CannotJudge(last)
    return report["eval"]["logloss"]


plain = loss_with("plain", "--ignore=weight")
excess = loss_with("weighted", "--ignore=weight" if CONTROL else "--weight=weight") / plain - 1
conclude(excess > 0.005, f"with weights of 1 the held-out loss is {excess:+.2%}")
