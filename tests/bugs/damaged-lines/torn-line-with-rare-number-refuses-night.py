#!/usr/bin/python3
"""Under --weight and --max-damaged, one line of 200,000 lacks only its weight, and its app is the night's only one with a number
for a name. That costs one click, and the night must be published. --control gives the app a word."""

import random

from rig import CONTROL, end, train

draw = random.Random(1)
with open("night.csv", "w") as file:
    file.write("click,app,price,weight\n")
    for _ in range(200000):
        app = draw.randrange(20)
        click = int(draw.random() < 0.02 + app / 200)
        file.write(f"{click},com.app{app},{draw.randrange(9000)},{1 if click else 10}\n")
    file.write(f"1,{'com.other' if CONTROL else 284882215},5000\n")
options = ["--format", "csv", "--label", "click", "--weight", "weight", "--max-damaged", "0.01"]
options += ["--max-weight", "10"]
code, report, last = train("--data", "night.csv", *options, "--out", "model")
end({0: 0, 3: 1}.get(code, 2), f"exit {code}: {report.get('refusals') or last}")
