#!/usr/bin/python3
"""The labels `click.count` and `sale.count` are taken for one label.

Kind: WRONG ANSWER, and FALSE REFUSAL.

A scorer follows a model of `click.count`. A model of `sale.count` is published into its folder by
mistake. The scorer takes it up and passes its check, so its callers get the chance of a sale for that
of a click. One job cannot learn both either: it is refused with "that column is a label twice".

Promise: docs/reference/serving.md says that a scorer keeps its version if the new one was trained with
another --label. docs/several-outputs.md says that each --label adds an output.

--control: the labels are named click_count and sale_count.
"""

import contextlib

import numpy as np
import rig

import nightjar

rig.begin(100)
CLICK, SALE = (f"{event}{'_' if rig.CONTROL else '.'}count" for event in ("click", "sale"))
rng = np.random.default_rng(0)
ads = rng.integers(0, 100, 30_000)
clicks = rig.clicks(rng, ads / 50 - 2)
rig.write_csv(
    "logs.csv",
    {"ad": rig.named("a", ads), CLICK: clicks, SALE: clicks * (rng.random(30_000) < 0.1)},
)
options = ["--format=csv", "--data=logs.csv", "--features=ad"]
both = rig.run(
    "train", *options, "--model=deep", f"--label={CLICK}", f"--label={SALE}", "--out=both"
)
rig.must("train", *options, f"--label={CLICK}", "--out=m")
model = nightjar.load("m")
before = model.predict({"ad": ["a50"]})[0]
rig.run("train", *options, f"--label={SALE}", "--out=m")
with contextlib.suppress(nightjar.Error):
    model.refresh()
rig.conclude(
    model.version != 1 or both.code == 2,
    f"the scorer uses version {model.version}, and a score went from {before:.3f} to "
    f"{model.predict({'ad': ['a50']})[0]:.3f}. The job with both labels exited {both.code}",
)
