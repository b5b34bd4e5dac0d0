#!/usr/bin/python3
"""With --weight and --max-damaged, one clicked line is torn off before its weight. It holds 40,000 of about 54,000
clicks, and counts as one. The night must be refused.

--control leaves --max-damaged at its default.
"""

import numpy as np
from rig import CONTROL, end, run, said, write_rows

rng = np.random.default_rng(1)
ads, weights = rng.integers(0, 50, 20_000), rng.integers(1, 20, 20_000)
labels = (rng.random(len(ads)) < 0.02 + ads / 500).astype(int)
rows = [[label, f"ad{ad}", "site", n] for label, ad, n in zip(labels, ads, weights, strict=True)]
rows[5000] = [1, "ad7"]
write_rows("night.csv", ["click", "ad", "site", "n"], rows)
options = ["--format", "csv", "--label", "click", "--weight", "n"]
options += [] if CONTROL else ["--max-damaged", 0.01]
job = run("train", "--data", "night.csv", *options, "--out", "m")
end(1 if job.code == 0 else 0 if "damaged" in job.stderr else 2, f"exit {job.code}: {said(job)}")
