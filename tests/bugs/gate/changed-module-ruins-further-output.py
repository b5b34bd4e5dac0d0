#!/usr/bin/python3
"""A fixed bug, as its tester described it.

A change to a module's code that ruins its second output passes the gate, even with --no-worse.

Kind: WRONG ANSWER.

A PyTorch module has the labels `click` and `conversion:given=click`. On the second night a slip in
`forward` cuts the conversion's head off from its inputs, so that it predicts one number for all rows.
The warm start has --eval, with the same held-out rows as the night before. It exits 0 and publishes,
although the conversion's held-out loss is far above that in the previous report. The same slip in the
click's head is refused as `worse`.

Promise: docs/pytorch.md says that the gate judges each output, and that after a change of code `worse`
also compares with the previous report, and on the same rows refuses a loss that is surely 0.5% higher.

--control: the slip is in the click's head.
"""

import numpy as np
import rig

rig.begin(118)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import torch
import nightjar.torch as nt
from torch import nn

class Funnel(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["site", "ad"], 8)
        self.trunk = nn.Sequential(nn.Flatten(), nn.Linear(16, 32), nn.ReLU())
        self.click, self.conversion = nn.Linear(32, 1), nn.Linear(32, 1)

    def forward(self, batch):
        hidden = self.trunk(self.ids(batch))
        return torch.cat([self.click(hidden * %d), self.conversion(hidden * %d)], 1) + batch.base_odds

nt.train(Funnel)
"""
rng = np.random.default_rng(0)
of_site, of_ad = rng.normal(0, 0.8, 30), rng.normal(0, 1.5, 100)
for name, count in ("1.csv", 150_000), ("2.csv", 150_000), ("held-out.csv", 40_000):
    sites, ads = rng.integers(0, 30, count), rng.integers(0, 100, count)
    clicks = rig.clicks(rng, of_site[sites] - 1)
    columns = {"site": rig.named("s", sites), "ad": rig.named("a", ads), "click": clicks}
    rig.write_csv(name, columns | {"conversion": clicks * rig.clicks(rng, of_ad[ads] - 0.5)})
rig.write("job.toml", 'format = "csv"\nlabel = ["click", "conversion:given=click"]\nworkers = 1\n')
options = "run job.toml --eval held-out.csv --no-worse --init m --out m".split()


def scores():
    return rig.report("m")["eval"]["outputs"]


rig.write("funnel.py", MODULE % (1, 1))
rig.must(*options, "--data=1.csv", "--", PYTHON, "funnel.py")
before = scores()
rig.write("funnel.py", MODULE % ((0, 1) if rig.CONTROL else (1, 0)))
done = rig.run(*options, "--data=2.csv", "--", PYTHON, "funnel.py")
if done.code not in (0, 3):
    rig.give_up(rig.said(done))
after = scores()
rig.conclude(
    any(new["logloss"] > 1.05 * old["logloss"] for old, new in zip(before, after, strict=True)),
    f"the second night exited {done.code}. In the current version, the conversion's held-out log loss "
    f"went from {before[1]['logloss']:.3f} to {after[1]['logloss']:.3f}, and its AUC from "
    f"{before[1]['auc']:.2f} to {after[1]['auc']:.2f}",
)
