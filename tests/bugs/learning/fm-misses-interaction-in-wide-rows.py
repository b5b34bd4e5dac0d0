#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""In a small night with over 20 features a row, `fm` misses interactions of columns that predict
nothing alone.

Jobs are replayed in one process, so that a seed always gives the same model. One with all three
interactions has a loss of about 0.53.

Kind: wrong answer
--control names the three crosses.
"""

import json
import subprocess

import numpy as np
from rig import BUILD, CONTROL, clicks, end, named, write_csv

rng = np.random.default_rng(1)
for name, rows in ("night", 30_000), ("test", 4000):
    site, ad, dear, length = rng.integers([[10], [8], [2], [3]], size=(4, rows))
    tags = [rng.choice(6, count, replace=False) for count in length]
    margins = (-1) ** (site + ad) + (-1) ** (site // 2 + dear)
    margins += (-1) ** (ad // 4) * [np.sum((-1) ** own) for own in tags]
    columns = dict(site=named("s", site), ad=named("a", ad), price=np.where(dear, 9, 1.5))
    columns["tags"] = [";".join(named("t", own)) for own in tags]
    columns |= dict(date=["a"] * rows, request=named(name, np.arange(rows)))
    columns |= {f"noise{n}": named("n", rng.integers(0, 4, rows)) for n in range(16)}
    write_csv(name, dict(click=clicks(rng, margins), **columns))
words = [f"{BUILD}/tests/reference/replay", "--data=night", "--eval=test", "--format=csv"]
words += ["--label=click", "--model=fm", "--rank=12", "--workers=1"]
words += ["--cross=site:ad", "--cross=site:price", "--cross=tags:ad"] * CONTROL
for seed in range(1, 4):
    loss = json.loads(subprocess.check_output([*words, f"--seed={seed}"]))["eval"]["logloss"]
    if loss > 0.55:
        end(1, f"seed {seed} ends at a loss of {loss:.3f}")
end(0, "all three seeds learn every interaction")
