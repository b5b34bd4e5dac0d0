#!/usr/bin/python3
"""1,000 `libsvm` features show the same hidden kind. With a penalty they overshoot together. The
loss must be within 1% of that without a penalty.

--control has ten such features.
"""

import numpy as np
from rig import CONTROL, allow_commands, clicks, end, must, report

ROWS, COLUMNS = 4000, 10 if CONTROL else 1000
allow_commands(170)
rng = np.random.default_rng(1)
effects = rng.normal(-1.5, 0.8, 8)
for name in "night", "test":
    kind = rng.integers(0, 8, (ROWS, 1))
    shown = np.where(rng.random((ROWS, COLUMNS)) < 0.8, kind, rng.integers(0, 8, (ROWS, COLUMNS)))
    table = np.column_stack([clicks(rng, effects[kind[:, 0]]), shown + 8 * np.arange(COLUMNS)])
    np.savetxt(name, table, "%d" + " %d:1" * COLUMNS)
losses = {}
for penalty in "--l2=0", "--l2=1", "--l1=1":
    out = f"m{len(losses)}"
    must(
        "train",
        "--data",
        "night",
        "--eval",
        "test",
        "--format",
        "libsvm",
        "--out",
        out,
        penalty,
        "--accept",
        "constant",
    )
    losses[penalty] = round(report(out)["eval"]["logloss"], 4)
end(max(losses.values()) > 1.01 * losses["--l2=0"], f"held-out losses: {losses}")
