#!/usr/bin/python3
"""A module's param is a URL without a login, http://models/large@v1.2. Its start is taken for a
token, so nt.load makes the module with http://v1.2. Nothing connects to the URL.

Kind: wrong answer
--control: the version has no dot.
"""

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
URL = "http://models/large@v1" + ("" if rig.CONTROL else ".2")
MODULE = """
import sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self, source: str):
        super().__init__()
        self.site = nt.Embedding("site", 1)
        self.source = source

    def forward(self, batch):
        return self.site(batch, "site") + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    print(nt.load("m", Clicks).module.source)
"""

rig.allow_commands(170)
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
rng = np.random.default_rng(1)
site = rng.integers(0, 10, 5000)
rig.write_csv("a.csv", dict(click=rig.clicks(rng, site / 3 - 2), site=rig.named("s", site)))
words = "run job.toml --data a.csv --out m --workers 1 --accept all --public-param source".split()
rig.must(*words, "--param", f"source={URL}", "--", PYTHON, "module.py")
got = rig.must("module.py", "score", program=PYTHON).out.strip()
rig.end(got != URL, f"trained with {URL}, and loaded with {got}")
