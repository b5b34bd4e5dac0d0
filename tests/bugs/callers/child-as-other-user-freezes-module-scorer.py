#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A process that follows a PyTorch module's folder freezes for good if it starts a program meanwhile.

Kind: HANG.

A service has nt.load(..., poll_seconds=...), and now and then runs a helper under a given user, with
subprocess.run([...], user=...). If such a call comes while a new version or a rollback is being
loaded, the whole process stops: it scores nothing more, in any thread, and does not go on by itself.

Promise: docs/reference/serving.md says that `fork` waits for a refresh, and docs/pytorch.md that the
switch to a new version happens between calls. Promise S6: scorers take up a version without waiting.

Cause: with user=, group= or extra_groups=, subprocess calls fork() while it holds the GIL, and runs
none of Python's own hooks, so LiveModel::AnnounceFork() is not called. ForkHandlers::Lock() in
src/serving/predict/live_model.cc then waits for the refresh, and the refresh waits for the GIL to
make the module, in MakerOfFormulas() of python/src/module_formula.cc.

Cure: do not hold refresh_mutex_ while Python code runs, or let a fork that was not announced give
the refresh up in the child instead of waiting for it.

--control: the helper is started without user=.
"""

import os
import time

import numpy as np
import rig

rig.begin(118)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
rig.write(
    "clicks.py",
    """
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nt.Embedding(["site", "ad"], 8)
        self.network = nn.Sequential(nn.Flatten(), nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, batch):
        return self.network(self.embedding(batch)) + batch.base_odds

if __name__ == "__main__":
    nt.train(Clicks)
""",
)
rig.write(
    "service.py",
    f"""
import os, subprocess
import nightjar.torch as nt
from clicks import Clicks

scorer = nt.load("m", Clicks, poll_seconds=0.2)
while True:
    scorer.predict({{"site": ["s1"], "ad": ["a1"]}})
    print(scorer.version, flush=True)
    subprocess.run(["true"]{"" if rig.CONTROL else ", user=os.getuid()"})
""",
)
rng = np.random.default_rng(0)
of_ad = rng.normal(0, 1, 100)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nworkers = 1\ninit = "m"\nout = "m"\n')
for night in 1, 2:
    ads, sites = rng.integers(0, 100, 40_000), rng.integers(0, 200, 40_000)
    columns = {"site": rig.named("s", sites), "ad": rig.named("a", ads)}
    rig.write_csv(f"{night}.csv", columns | {"click": rig.clicks(rng, of_ad[ads] - 1.5)})
    rig.must("run", "job.toml", f"--data={night}.csv", "--", PYTHON, "clicks.py")
service = rig.spawn([PYTHON, "service.py"])
rig.until(lambda: service.out, 40, "the first score")
for change, version in enumerate("121212", 1):
    rig.must("rollback", "m", version)
    if rig.wait_for(lambda: rig.last_line(service.out) == version, 20):  # noqa: B023
        continue
    if service.code is not None:
        rig.give_up(service.last)
    size = os.path.getsize(service.logs / "out")
    time.sleep(15)
    rig.conclude(
        os.path.getsize(service.logs / "out") == size,
        f"35 s after change {change} of the version, the service has stopped scoring",
    )
rig.conclude(False, "the service took up six changes of version")
