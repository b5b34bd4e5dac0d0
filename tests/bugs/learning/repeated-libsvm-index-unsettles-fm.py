#!/usr/bin/python3
"""A series of `fm` begins without repeated indexes. On the next night a tenth of the rows have one
48 times, and each repeat pairs with the others. Such rows must train as if the index had the value 48.

--control: the first night has repeats too.
"""

from pathlib import Path

import numpy as np
from rig import CONTROL, clicks, end, log_loss, predict, run, said

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.7, 30)
for name in "first", "second", "test":
    site, item = rng.integers(0, 30, (2, 30000))
    labels = clicks(rng, effects[site] + effects[item] - 3)
    runs = np.where(np.arange(len(site)) % 10 == 0, 48 if CONTROL or name != "first" else 1, 1)
    rows = list(zip(labels, site, item, runs.tolist(), strict=True))
    Path(f"repeated-{name}").write_text(
        "".join(f"{a} {b}:1" + f" {30 + c}:1" * n + "\n" for a, b, c, n in rows)
    )
    Path(f"summed-{name}").write_text("".join(f"{a} {b}:1 {30 + c}:{n}\n" for a, b, c, n in rows))
losses = []
for form in "repeated", "summed":
    for night in "first", "second":
        options = ["--format", "libsvm", "--model", "fm", "--init", form, "--out", form]
        job = run("train", "--data", f"{form}-{night}", *options)
        if job.code not in (0, 3):
            end(2, said(job))
    losses.append(log_loss(labels, predict(f"{form}/versions/2.json", f"{form}-test")))
scores = [predict("repeated/versions/2.json", f"{form}-test") for form in ("repeated", "summed")]
gap = np.abs(scores[0] - scores[1]).max()
end(losses[0] > 1.01 * losses[1] or gap > 1e-5, f"losses {losses}; scores differ by {gap}")
