#!/usr/bin/python3
"""A module's constructor uses a multiprocessing pool, which forks from a thread of its own. A scorer
that follows the folder must take up a rollback.
--control: the pool forks only as it is made.
"""

import numpy as np
import rig

rig.begin(240)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
rig.write(
    "clicks.py",
    f"""
import multiprocessing
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nt.Embedding(["site", "ad"], 8)
        self.network = nn.Sequential(nn.Flatten(), nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 1))
        if __name__ != "__main__":
            with multiprocessing.Pool(1, maxtasksperchild={None if rig.CONTROL else 1}) as pool:
                pool.map(abs, range(3))

    def forward(self, batch):
        return self.network(self.embedding(batch)) + batch.base_odds

if __name__ == "__main__":
    nt.train(Clicks)
""",
)
rig.write(
    "service.py",
    """
import time
import nightjar.torch as nt
from clicks import Clicks

scorer = nt.load("m", Clicks, poll_seconds=0.2)
while True:
    scorer.predict({"site": ["s1"], "ad": ["a1"]})
    scorer.check()
    print(scorer.version, flush=True)
    time.sleep(0.1)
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
rig.must("rollback", "m", 1)
if rig.wait_for(lambda: rig.last_line(service.out) == "1" or service.code is not None, 30):
    rig.conclude(False, f"the service has version {rig.last_line(service.out)}. {service.last}")
rig.conclude(True, "30 s after a rollback, version 2 still scores, and check() reports nothing")
