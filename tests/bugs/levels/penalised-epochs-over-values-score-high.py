#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. A `libsvm` night has a section that predicts, and 20 rare features in each row whose values lie between
0.2 and 3.4. `lr` trains it for 12 epochs with --l2 1, exits 0, and scores new rows over 6% above the night's click rate.
With the value 1 for the same features, the error is under 3%. One epoch is exact.

It breaks the promise of docs/reference/input.md that a click model is calibrated to its whole night, usually within 3%.

--control: all values are 1.
"""

import numpy as np
import rig

rng = np.random.default_rng(412)
SECTIONS = rng.normal(-2.8, 0.6, 30)


def write_rows(name, rows):
    section = rng.integers(0, 30, rows)
    click = rig.clicks(rng, SECTIONS[section])
    ids = (rng.random((rows, 20)) ** 3 * 20_000).astype(int) + np.arange(20) * 600_000 + 100
    pairs = (
        " ".join(f"{k}:{1 if rig.CONTROL else 0.2 + k % 17 / 5:.1f}" for k in own)
        for own in ids.tolist()
    )
    rig.write(
        name,
        "".join(
            f"{c} {s + 1}:1 {rest}\n" for c, s, rest in zip(click, section, pairs, strict=True)
        ),
    )
    return click.mean()


rate = write_rows("night.svm", 40_000)
write_rows("new.svm", 20_000)
result = rig.run(
    "train", *"--data night.svm --format libsvm --epochs 12 --l2 1 --workers 1 --out m".split()
)
if result.code != 0:
    rig.end(0 if result.code in (2, 3) else 2, f"the job exited {result.code}: {result.last}")
ratio = rig.predict("m", "new.svm").mean() / rate
rig.end(abs(ratio - 1) > 0.05, f"new rows score {ratio:.3f} times the night's click rate")
