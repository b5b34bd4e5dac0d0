#!/usr/bin/python3
"""A night is too large to be sampled whole, and its few orders of over 1,000 lie where no sample looks.
Written `1,534`, they were skipped as damage. Written `1.534` among whole amounts, they were learnt as
fractions. The first must be read, and the second must stop the job.

--control: they are written `1534`.
"""

import numpy as np
import rig

rig.begin(150)
ROWS = 300_000
rng = np.random.default_rng(0)
log = {"click": rng.integers(0, 2, ROWS), "ad": rig.named("a", rng.integers(0, 50, ROWS))}
log |= {"value": rng.integers(1, 900, ROWS).astype(str).astype(object), "note": ["x" * 150] * ROWS}
options = "--format csv --model deep --layers 8 --ignore note --accept all --workers 1".split()
options += ["--label=click", "--label=value:given=click:loss=gamma"]
for text in ["1534"] if rig.CONTROL else ["1,534", "1.534"]:
    log["value"][[100_001, 200_002]] = f'"{text}"'
    rig.write_csv("night.csv", log)
    job = rig.run("train", "--data", "night.csv", *options, "--out", text)
    if text == "1.534":
        is_right = job.code != 0 and "separator of thousands" in job.err
    else:
        is_right = job.code == 0 and int(rig.report(text)["rows_trained"]) % ROWS == 0
    if not is_right:
        rig.conclude(True, f"with {text} the job exited {job.code}: {job.last}")
rig.conclude(False, "each amount was read or refused")
