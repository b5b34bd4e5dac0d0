#!/usr/bin/python3
"""Under --weight and --max-damaged, one line of 50,000 is torn off inside a hexadecimal id, whose first characters happen to be
digits. That costs one click, and the night must be published. --control tears it where a letter shows."""

import random

from rig import CONTROL, end, train

draw = random.Random(1)
with open("night.csv", "w") as file:
    file.write("click,site,session,weight\n")
    for _ in range(50000):
        site = draw.randrange(20)
        click = int(draw.random() < 0.02 + site / 200)
        file.write(f"{click},site{site},{draw.getrandbits(64):016x},{1 if click else 10}\n")
    file.write("1,site3,48291" + "c" * CONTROL + "\n")  # Of 1,site3,48291c07be55d0a3,1.
options = ["--format", "csv", "--label", "click", "--weight", "weight", "--max-damaged", "0.01"]
options += ["--max-weight", "10"]
code, report, last = train("--data", "night.csv", *options, "--out", "model")
end({0: 0, 3: 1}.get(code, 2), f"exit {code}: {report.get('refusals') or last}")
