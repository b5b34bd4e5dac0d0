#!/usr/bin/python3
"""2,000 columns say nearly the same, so all correct one error and may overshoot together. The loss
during training, which the gate compares, must stay near the 0.56 of a constant's that a low rate
gives. --control has that low rate.

`slices` is lifted: it keeps too few values of so wide a night, and takes the others for new."""

import numpy as np
from rig import CONTROL, allow_commands, end, train, write_rows

allow_commands(150)

count, width = 8000, 2000
losses = []
for night in 1, 2:
    random = np.random.default_rng(night)
    kind = random.integers(0, 8, count)
    click = (random.random(count) < np.where(kind < 2, 0.6, 0.02)).astype(int)
    follows = random.random((count, width)) < 0.8
    values = np.where(follows, kind[:, None], random.integers(0, 8, (count, width)))
    letters = np.array(list("abcdeghi"))[values].tolist()
    rows = ([label, *row] for label, row in zip(click, letters, strict=True))
    write_rows(f"{night}.csv", ["click", *(f"c{column}" for column in range(width))], rows)
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    options += ["--accept", "slices"]
    options += ["--learning-rate", "0.001"] if CONTROL else []
    code, report, last = train("--data", f"{night}.csv", *options)
    checks = {refusal["check"] for refusal in report.get("refusals", [])}
    if code != 0:
        end(1 if checks & {"worse", "no-signal"} else 2, f"exit {code}: {checks or last}")
    losses.append(round(report["gate"]["nights"][-1]["relative_loss"], 2))
end(int(max(losses) > 0.65), f"the losses during training were {losses} of a constant's")
