#!/usr/bin/python3
"""A tenth of the libsvm rows have one index 48 times, which in `fm` paired with itself 1,128 times. Repeats
add up, so such rows must train, score and be explained as if the index had the value 48."""

import json
from pathlib import Path

import numpy as np
from rig import allow_commands, end, must, predict, train

allow_commands(150)

random = np.random.default_rng(1)
effects = random.normal(0, 0.7, 30)
for name in "night", "test":
    site, item = random.integers(0, 30, (2, 30000))
    margins = effects[site] + effects[item] - 3
    clicks = (random.random(len(site)) < 1 / (1 + np.exp(-margins))).astype(int)
    runs = np.where(np.arange(len(site)) % 10 == 0, 48, 1)
    rows = list(zip(clicks, site, item, runs.tolist(), strict=True))
    Path(f"repeated-{name}").write_text(
        "".join(f"{a} {b}:1" + f" {30 + c}:1" * n + "\n" for a, b, c, n in rows)
    )
    Path(f"summed-{name}").write_text("".join(f"{a} {b}:1 {30 + c}:{n}\n" for a, b, c, n in rows))
planted = np.mean(np.logaddexp(0, margins) - clicks * margins)
losses = []
for form in "repeated", "summed":
    options = ["--format", "libsvm", "--model", "fm", "--out", form, "--repeats", "sum"]
    code, report, last = train("--data", f"{form}-night", "--eval", f"{form}-test", *options)
    if code != 0:
        end(1 if report.get("refusals") else 2, f"exit {code}: {report.get('refusals') or last}")
    losses.append(report["eval"]["logloss"])
scores = predict("repeated", "repeated-test")
gap = np.abs(scores - predict("repeated", "summed-test")).max()
lines = json.loads(must("explain", "repeated", "--data", "repeated-test", "--row", 1, "--json").out)
margin = lines["bias"] + sum(line["effect"] for line in lines["effects"])
gap = max(gap, abs(1 / (1 + np.exp(-margin)) - scores[0]))
# The planted model ignores the value, which a model that adds up cannot. That costs 3.2%.
is_poor = losses[0] > min(1.005 * losses[1], 1.04 * planted)
end(int(is_poor or gap > 1e-5), f"losses {losses}, planted {planted}; scores differ by {gap}")
