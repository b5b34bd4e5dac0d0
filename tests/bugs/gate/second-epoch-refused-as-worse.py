#!/usr/bin/python3
"""A sound series whose ads turn over quickly may go from one epoch to two."""

import math
import random

from rig import CONTROL, end, run, write_rows

random.seed(1)
ads = [random.gauss(0, 0.8) for _ in range(1000)]
sites = [random.gauss(0, 0.3) for _ in range(200)]
for night in range(5):
    rows = []
    for _ in range(100000):
        ad, site = 120 * night + random.randrange(200), random.randrange(200)
        chance = 1 / (1 + math.exp(2.5 - ads[ad] - sites[site]))
        rows.append([int(random.random() < chance), f"a{ad}", f"s{site}"])
    write_rows(f"{night}.csv", ["click", "ad", "site"], rows)
    epochs = 2 if night == 4 and not CONTROL else 1
    options = ["--format", "csv", "--label", "click", "--epochs", epochs]
    done = run("train", "--data", f"{night}.csv", *options, "--init", "model", "--out", "model")
    if done.returncode != 0:
        reason = " ".join(done.stderr.splitlines()[-2:])
        end(1 if epochs == 2 and done.returncode == 3 else 2, f"night {night}: {reason}")
end(0, "all nights were published")
