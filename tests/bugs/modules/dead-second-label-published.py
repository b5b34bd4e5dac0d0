#!/usr/bin/python3
"""A module predicts clicks and conversions. One night the join of conversions fails, and that label
is all 0. On another it loses three in four. Both must be refused, and the sound night must pass.

Kind: wrong model published.
--control: only the sound night is tried.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
ROWS = 60_000
MODULE = """
import nightjar.torch as nt
from torch import nn

class Two(nn.Module):
    def __init__(self):
        super().__init__()
        self.site, self.net = nt.Embedding("site", 8), nn.Linear(8, 2)

    def forward(self, batch):
        return self.net(self.site(batch, "site")) + batch.base_odds

nt.train(Two, labels=["bought"])
"""
rng = np.random.default_rng(0)


def night(name, share_joined):
    site = rng.integers(0, 20, ROWS)
    click = rng.random(ROWS) < 0.05 + site / 200
    bought = click & (rng.random(ROWS) < 0.2 * share_joined)
    rig.write_csv(name, dict(site=rig.named("s", site), click=click * 1, bought=bought * 1))
    return rig.run("run", "job.toml", "--data", name, "--", PYTHON, "module.py")


if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\ninit = "m"\nout = "m"\nworkers = 1\n')
if (first := night("mon.csv", 1)).code != 0:
    rig.give_up(rig.said(first))
for check, share in [] if rig.CONTROL else [("one-class", 0), ("click-rate", 0.25)]:
    bad = night(f"{check}.csv", share)
    if bad.code != 2 or check not in bad.err or "'bought'" not in bad.err:
        rig.end(1, f"with {share} of the conversions, exit {bad.code}: {rig.said(bad)}")
sound = night("tue.csv", 1)
rig.end(sound.code != 0, f"the sound night exited {sound.code}: {rig.said(sound)}")
