#!/usr/bin/python3
"""A module's series has a cross, and takes up --event-time on its second night. The night was
refused, since the time had been read as a category that nothing used, and since the cross would have
lost its place. It must pass, and must still know what the first night has learnt.

--control: the first night has --event-time too.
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
        self.ids = nt.Embedding(["ad", "site", "ad:site"], 1)

    def forward(self, batch):
        return self.ids(batch).sum(1) + batch.base_odds

nt.train(Clicks)
"""
rng = np.random.default_rng(0)
rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\ncross = ["ad:site"]\n')


def write(name, day, rows):
    sites, ads = rng.integers(0, 20, (2, rows))
    times = as_times(np.sort(rng.uniform(24 * day, 24 * day + 24, rows)))
    log = {"ts": times, "site": rig.named("s", sites), "ad": rig.named("a", ads)}
    rig.write_csv(name, log | {"click": rig.clicks(rng, (sites + ads) % 2 * 4.0 - 2)})


write("test.csv", 2, 2000)
for day, rows in enumerate([40_000, 500]):  # The second night could not teach the cross by itself.
    write(f"{day}.csv", day, rows)
    words = f"run job.toml --data {day}.csv --eval test.csv --accept all --init m --out m".split()
    words += ["--event-time", "ts"] * (day == 1 or rig.CONTROL)
    done = rig.run(*words, "--", PYTHON, "clicks.py")
    if done.code and day == 0:
        rig.give_up(rig.said(done))
if done.code != 0:
    rig.conclude(True, f"the second night exited {done.code}: {done.last}")
loss = rig.report("m")["eval"]["logloss"]
rig.conclude(loss > 0.5, f"the second night has the loss {loss:.3f}")
