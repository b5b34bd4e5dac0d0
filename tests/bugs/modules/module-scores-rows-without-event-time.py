#!/usr/bin/python3
"""If a module's --event-time was a folder, rows that lacked it were scored wrongly, without a word.

The logs lie in `dt=2024-09-09/` folders, and the job has `--event-time dt`. A caller scores
Saturday's rows as a dict without `dt`, and must be refused. It got 29% too few clicks.

--control: `dt` is a field of the files.
"""

import subprocess

import numpy as np
import rig

rig.begin(120)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MODULE = """
import sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["site"], 1)

    def forward(self, batch):
        return self.ids(batch).sum(1) + batch.base_odds

if sys.argv[1:]:
    scorer, sites = nt.load("m", Clicks), {"site": [f"s{site}" for site in range(20)]}
    print(scorer.predict(sites | {"dt": ["2024-09-21"]}).mean(), flush=True)
    print(scorer.predict(sites).mean())
else:
    nt.train(Clicks)
"""
rng = np.random.default_rng(0)
rig.write("clicks.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nevent-time = "dt"\nworkers = 1\n')
for day in range(7):
    date, sites = f"2024-09-{9 + day:02}", rng.integers(0, 20, 8000)
    columns = {
        "site": rig.named("s", sites),
        "click": rig.clicks(rng, sites / 10 - 3 + 0.7 * (day >= 5)),
    }
    if rig.CONTROL:
        rig.write_csv(f"logs/{day}.csv", columns | {"dt": [date] * 8000})
    else:
        rig.write_csv(f"logs/dt={date}/part.csv", columns)
rig.must(*"run job.toml --data logs --out m --".split(), PYTHON, "clicks.py")
done = subprocess.run([PYTHON, "clicks.py", "score"], capture_output=True, text=True)
means = [float(line) for line in done.stdout.split()]
if not means:
    rig.give_up(done.stderr)
if "dt" in done.stderr:
    rig.conclude(False, f"the caller was told: {rig.last_line(done.stderr)}")
rig.conclude(
    means[1] < 0.9 * means[0],
    f"Saturday's rows score {means[0]:.3f} with dt, and {means[1]:.3f} without, with no error or warning",
)
