#!/usr/bin/python3
"""A service forks while a new version is loaded, and the module's constructor asks for a logger. The
fork holds the lock of `logging`, and the service must not freeze.
--control: the constructor asks for no logger.
"""

import os
import time

import numpy as np
import rig

rig.begin(240)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
rig.write(
    "clicks.py",
    f"""
import nightjar.torch as nt
from torch import nn
import logging, time

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nt.Embedding(["site", "ad"], 8)
        self.network = nn.Sequential(nn.Flatten(), nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 1))
        time.sleep(0.3)  # A larger network takes that long.
        {"" if rig.CONTROL else "logging.getLogger('clicks').info('made the network')"}

    def forward(self, batch):
        return self.network(self.embedding(batch)) + batch.base_odds

if __name__ == "__main__":
    nt.train(Clicks)
""",
)
rig.write(
    "service.py",
    """
import multiprocessing
import nightjar.torch as nt
from clicks import Clicks

scorer = nt.load("m", Clicks, poll_seconds=0.2)
while True:
    scorer.predict({"site": ["s1"], "ad": ["a1"]})
    print(scorer.version, flush=True)
    child = multiprocessing.Process(target=int)
    child.start()
    child.join()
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
