#!/usr/bin/python3
"""A warm start silently ignores a module's new init_scale.

The first night has nt.Embedding("site", 1, init_scale=0.5), so unseen sites score as noise. The user
mends that with init_scale=0, and trains the next night with --init. It exits 0 with no note, and its
report's module says init_scale 0. But new and unseen sites still get noise of deviation 0.5, in
training and in nt.load, and so on every later night. For a [[matrix]] the same change is refused.

Kind: wrong answer
--control: both nights have init_scale=0.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import json, sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self, noise: float = 0.03):
        super().__init__()
        self.site = nt.Embedding("site", 1, init_scale=noise)
        self.price = nt.Numbers("price")
        self.out = nn.Linear(1, 1)

    def forward(self, batch):
        return self.site(batch, "site") + self.out((self.price(batch) - 100) / 10) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    scores = scorer.predict(dict(site=[f"new{n}" for n in range(200)], price=[100] * 200))
    print(json.dumps([scorer.module.site.init_scale, float(scores.min()), float(scores.max())]))
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(100, 10)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - (price - 100) / 10))
        lines.append(f"{int(draw.random() < chance)},s{site},{price:.2f}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
night("night1.csv", 60_000, 1)
night("night2.csv", 60_000, 2)
words = ["--out", "model", "--init", "model", "--learning-rate", 0.02, "--", PYTHON, "module.py"]
first = "noise=0" if rig.CONTROL else "noise=0.5"
rig.must("run", "job.toml", "--data", "night1.csv", "--param", first, *words)
job = rig.run("run", "job.toml", "--data", "night2.csv", "--param", "noise=0", *words)
if job.code == 2 and "site" in job.last and not rig.CONTROL:
    rig.end(0, f"the change was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
scale, lowest, highest = json.loads(rig.must("module.py", "score", program=PYTHON).out)
rig.end(
    highest - lowest > 0.001,
    f"the night with init_scale={scale:g} exited 0, and 200 unseen sites score from {lowest:.3f} to "
    f"{highest:.3f}",
)
