#!/usr/bin/python3
"""Two ordinary nights have 2,000 columns, so the gate keeps only two slices of each, and takes the others for
new. The second night may need `--accept slices`, but no more. A limit: see docs/reference/limits.md.
--control has 100 columns, and accepts nothing."""

import numpy as np
from rig import CONTROL, allow_commands, end, train, write_rows

allow_commands(150)

count, width = 8000, 100 if CONTROL else 2000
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
    options += ["--accept=slices"] * (night == 2 and not CONTROL)
    code, report, last = train("--data", f"{night}.csv", *options)
    if code != 0:
        end(
            1 if night == 2 and report.get("refusals") else 2,
            f"exit {code}: {report.get('refusals') or last}",
        )
end(0, "both nights were published")
