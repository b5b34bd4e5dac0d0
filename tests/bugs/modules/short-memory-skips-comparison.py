#!/usr/bin/python3
"""One worker's PyTorch is refused memory while it scores the previous model. The gate must not take
that for weights that do not suit the code, and publish without its comparison.

Kind: wrong answer
--control: no allocation fails.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import os, traceback, torch
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        short = os.environ["WORK"] + "/short"
        if any(frame.name == "_score_previous" for frame in traceback.extract_stack()):
            if os.path.exists(short):
                os.rename(short, f"{short}.{os.getpid()}")
            if os.path.exists(f"{short}.{os.getpid()}"):
                torch.empty(2**55)
        return self.site(batch, "site").squeeze(1) + batch.base_odds

nt.train(Clicks)
"""
rng = np.random.default_rng(1)


def write(name):
    site = rng.integers(0, 10, 3000)
    rig.write_csv(name, dict(click=rig.clicks(rng, site / 3 - 2), site=rig.named("s", site)))
    return name


def train(night):
    files = ["--data", write(f"{night}.csv"), "--eval", write(f"{night}-test.csv")]
    rig.must(
        "run", "job.toml", *files, "--init", "m", "--out", "m", "--", PYTHON, "-B", "clicks.py"
    )


def case():
    if not os.path.exists(PYTHON):
        raise rig.CannotJudge("there is no PyTorch")
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
    rig.write("clicks.py", MODULE)
    train("mon")
    if not rig.CONTROL:
        rig.write("short", "")
    train("tue")
    if os.path.exists("short"):
        raise rig.CannotJudge("the previous model was not scored")
    comparison = rig.report("m")["gate"]["comparison"]
    return bool(comparison.get("error")), f"the comparison is {comparison}"


rig.main(case)
