#!/usr/bin/python3
"""Two versions of a PyTorch module train one model, if the function that makes it imports its file.

`nt.train` may take a function. This one picks the network by a --param, and imports
its file then, as model registries do. That file is edited while the job runs, and a worker is killed.
Its successor runs the new `forward`, is not refused, and goes on with the old one's weights.
The job exits 0. With the import at the top of the script, only the old version trains.

Kind: wrong answer
--control: the script also imports the file at its top.
"""

import json
import math
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
MEAN = 100
MODULE = f"""
import importlib
import nightjar.torch as nt
{"import wide" if rig.CONTROL else ""}

def make(network="wide"):
    return importlib.import_module(network).Clicks()

nt.train(make)
"""
NETWORK = """
import os, time
import nightjar.torch as nt
from torch import nn

SCALE = 1

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        if self.training:
            with open("steps", "a") as file:
                print(SCALE, file=file)
            time.sleep(0.03)
        return SCALE * self.site(batch, "site") + batch.base_odds
"""


def night(name, count, seed):
    draw, lines = random.Random(seed), ["click,site,price\n"]
    for _ in range(count):
        site, price = draw.randrange(10), draw.gauss(MEAN, 10)
        chance = 1 / (1 + math.exp(2 - 0.3 * site - (price - MEAN) / 10))
        lines.append(f"{int(draw.random() < chance)},s{site},{price:.2f}\n")
    rig.write(name, "".join(lines))


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
rig.write("wide.py", NETWORK)
night("night.csv", 60_000, 1)
words = ["--data", "night.csv", "--out", "model", "--workers", 1, "--param", "network=wide"]
job = rig.start("run", "job.toml", *words, "--state", "state", "--", PYTHON, "module.py")
rig.until(lambda: os.path.exists("steps") and os.path.getsize("steps") > 100, 60, "50 steps")
rig.write("wide.py", NETWORK.replace("SCALE = 1", "SCALE = 0.5"))
status = json.loads(rig.must("status", "--state", "state", "--json").out)
os.kill(status["tasks"][0]["pid"], 9)
code, steps = job.wait(120), open("steps").read().split()
rig.end(
    code == 0 and len(set(steps)) > 1,
    f"the old version took {steps.count('1')} steps, and the new one {steps.count('0.5')}; the job "
    f"exited {code}" + f": {job.last}" * (code != 0),
)
