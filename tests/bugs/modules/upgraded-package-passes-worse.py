#!/usr/bin/python3
"""A module comes from an installed package, whose next version has a fault. The worse model is published,
even under --no-worse.

Kind: wrong answer
--control: the package lies beside the script.
"""

import os

import numpy as np
import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
PACKAGE = """
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["site", "ad"], 1)

    def forward(self, batch):
        return 4 * self.ids(batch)[:, :{columns}].sum(1) + batch.base_odds
"""
rng = np.random.default_rng(1)


def write(name):
    site, ad = rng.integers(0, 20, (2, 20_000))
    click = rig.clicks(rng, site / 7 + ad / 16 - 3.2)
    rig.write_csv(name, dict(click=click, site=rig.named("s", site), ad=rig.named("a", ad)))
    return name


def case():
    folder = rig.path("own" if rig.CONTROL else "site-packages")
    os.mkdir(folder)
    rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
    script = "import nightjar.torch as nt\nfrom ranking import Clicks\nnt.train(Clicks)\n"
    rig.write("clicks.py", f"import sys; sys.path.append({str(folder)!r})\n{script}")
    write("test.csv")
    losses = []
    for columns in 2, 1:
        rig.write(f"{folder}/ranking.py", PACKAGE.format(columns=columns))
        words = ["--data", write(f"{columns}.csv"), "--eval", "test.csv", "--no-worse"]
        words += ["--init", "m", "--out", "m", "--", PYTHON, "-B", "clicks.py"]
        job = rig.run("run", "job.toml", *words)
        if job.code != 0 and not (losses and "worse" in job.err):
            raise rig.CannotJudge(rig.said(job))
        losses.append(rig.report("m")["eval"]["logloss"])
    return (
        job.code == 0,
        f"exit {job.code}; the current model went from {losses[0]:.4f} to {losses[1]:.4f}",
    )


rig.main(case)
