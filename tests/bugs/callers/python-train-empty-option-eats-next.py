#!/usr/bin/python3
"""An empty option swallows the next one, so a trial with no_publish=True replaces the model in use.

Kind: WRONG ANSWER.

A notebook calls nightjar.train(..., metrics_file=os.environ.get("METRICS", ""), no_publish=True).
The variable is not set. The call succeeds, and the trial is now the current version, which every
scorer takes up. The metrics went to a file named "--no-publish=yes". The same happens after an
empty may_be_empty, and on a command line with --metrics-file="$METRICS" --no-publish. By the same
cause, columns=["user", "", "click"] is refused, although an empty name is the documented way to
leave a field out.

Promise: docs/models-and-serving.md says that with no_publish=True a trial leaves the model in use
alone, and docs/reference/serving.md that each keyword is one option of the command.

--control: metrics_file is None.
"""

import numpy as np
import rig

import nightjar

rig.begin(100)
rng = np.random.default_rng(0)
of_ad = rng.normal(0, 0.7, 300)
for night in 1, 2:
    ads = rng.integers(0, 300, 20_000)
    columns = {"ad": rig.named("a", ads), "user": rig.named("u", rng.integers(0, 900, 20_000))}
    rig.write_csv(f"{night}.csv", columns | {"click": rig.clicks(rng, of_ad[ads] - 2)})
common = dict(format="csv", label="click", init="m", out="m")
nightjar.train(data="1.csv", **common)
try:
    nightjar.train(
        data="2.csv", **common, metrics_file=None if rig.CONTROL else "", no_publish=True
    )
    outcome = "succeeded"
except nightjar.TrainingError as error:
    outcome = f"was refused with the code {error.exit_code}"
current = nightjar.load("m").version
rig.conclude(
    current != 1, f"the trial with no_publish=True {outcome}, and the current version is {current}"
)
