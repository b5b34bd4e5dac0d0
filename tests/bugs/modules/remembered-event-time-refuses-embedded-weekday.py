#!/usr/bin/python3
"""A module that embeds the weekday was refused on a night that relied on the remembered --event-time.

The first night has `--event-time ts`, and the module embeds `ts.weekday`. The second night leaves
the option out, and must pass.

--control: the second night repeats the option.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(120)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["site", "ts.weekday"], 1)

    def forward(self, batch):
        return self.ids(batch).sum(1) + batch.base_odds

nt.train(Clicks)
"""
rng = np.random.default_rng(0)
rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\n')
for day in 0, 1:
    hours, sites = (
        np.sort(rng.uniform(24 * day, 24 * day + 24, 10_000)),
        rng.integers(0, 20, 10_000),
    )
    clicks = rig.clicks(rng, sites / 10 - 2)
    rig.write_csv(
        f"{day}.csv", {"ts": as_times(hours), "site": rig.named("s", sites), "click": clicks}
    )
    option = ["--event-time", "ts"] * (day == 0 or rig.CONTROL)
    done = rig.run(
        *f"run job.toml --data {day}.csv --init m --out m".split(),
        *option,
        "--",
        PYTHON,
        "clicks.py",
    )
    if day == 0 and done.code:
        rig.give_up(rig.said(done))
rig.conclude(done.code != 0, f"the second night exited {done.code}: {done.last}")
