#!/usr/bin/python3
"""One line with a comma too many must not count a neighbouring field as its weight or clicks."""

import random

from rig import CONTROL, end, run, write_rows

random.seed(1)
weighted, totals = [], []
for row in range(20000):
    ad = random.randrange(50)
    click = int(random.random() < 0.05 + ad / 250)
    city = "Washington, DC" if row == 9000 and not CONTROL else "Paris"
    click = 1 if row == 9000 else click
    weighted.append(
        [click, f"ad{ad}", city, 1700000000 + random.randrange(86400), 1 if click else 10]
    )
    shown = 900 if row == 9000 else random.randrange(1, 20)
    clicks = sum(random.random() < 0.05 for _ in range(shown))
    totals.append([f"ad{ad}", city, 100000 + random.randrange(50), shown, clicks])
write_rows("weight.csv", ["click", "ad", "city", "ts", "weight"], weighted)
write_rows("trials.csv", ["ad", "city", "site", "trials", "click"], totals)
wrong = []
for name in "weight", "trials":
    options = ["--format", "csv", "--label", "click", f"--{name}", name, "--max-damaged", "0.01"]
    options += ["--max-weight", "10" if name == "weight" else "90"]
    done = run("train", "--data", f"{name}.csv", *options, "--out", name)
    wrong += [line.strip() for line in done.stderr.splitlines() if "lost-clicks:" in line]
    if done.returncode != 0 and "lost-clicks:" not in done.stderr:
        end(2, done.stderr)
end(1 if wrong else 0, "; ".join(wrong) or "both nights were published")
