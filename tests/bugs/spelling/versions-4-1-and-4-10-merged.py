#!/usr/bin/python3
"""A declared category has the app versions 4.1 and 4.10, both frequent, which click very differently.
Release 0.2.0 told them apart. The control has 4.12 in place of 4.10."""

import random

from rig import CONTROL, end, must

LATE = "4.12" if CONTROL else "4.10"
RATES = {"4.1": 0.05, "4.2": 0.15, "4.9": 0.15, LATE: 0.3, "4.10.1": 0.15, "4.11": 0.15}
draw = random.Random(1)
with open("day.csv", "w") as file:
    file.write("click,site,app_version\n")
    for _ in range(100000):
        version = draw.choice(list(RATES))
        file.write(f"{int(draw.random() < RATES[version])},s{draw.randrange(50)},{version}\n")
with open("ask.csv", "w") as file:
    file.write(f"site,app_version\ns1,4.1\ns1,{LATE}\n")
options = "--data day.csv --format csv --label click --categorical app_version --out m"
must("train", *options.split())
early, late = map(float, must("predict", "m", "--data", "ask.csv").stdout.split())
end(int(late < 2 * early), f"4.1 (5% clicks) scores {early}, and {LATE} (30%) {late}")
