#!/usr/bin/python3
"""A `deep` job on libsvm rows of 64 hashed features trains to the end, then fails for good.

Default settings, no fault. All rows are trained. Then the worker crashes four times while it
scores the held-out rows: "a read may take 128 MiB from each server". `train` exits 1, which
should mean that it can be resumed, but each resumption fails in the same way. Nothing is
published. The message names no option, and docs/reference/deep.md has no such limit.

Kind: crash.
--control: the same rows with 65,536 possible indices, not 16 million.
"""

import numpy as np
from rig import CONTROL, allow_commands, end, give_up, run, said

ENTRIES = 64
allow_commands(150)
rng = np.random.default_rng(1)


def write_libsvm(name, rows):
    """Each row has one of 20 sites, which tells the label, and hashed indices of eight digits."""
    with open(name, "wb") as file:
        for _ in range(rows // 20_000):
            indices = rng.integers(20, 2**16 if CONTROL else 2**24, (20_000, ENTRIES))
            indices[:, 0] = rng.integers(0, 20, 20_000)
            labels = rng.random(20_000) < (1 + indices[:, 0]) / 50
            indices = np.sort(indices, axis=1).astype(np.uint32) + 10**7
            text = np.tile(
                np.frombuffer(b"0" + b" 00000000:1" * ENTRIES + b"\n", "u1"), (20_000, 1)
            )
            text[:, 0] += labels
            for digit in range(8):
                text[:, 2 + digit : -1 : 11] += (indices // 10 ** (7 - digit) % 10).astype("u1")
            file.write(text.tobytes())


write_libsvm("night.svm", 20_000)
write_libsvm("held-out.svm", 500_000)
words = ["train", "--model", "deep", "--format", "libsvm", "--out", "m"]
words += ["--data", "night.svm", "--eval", "held-out.svm"]
first = run(*words)
if first.code == 0 or (first.code == 2 and "Starting job" not in first.text and not CONTROL):
    end(0, f"exit {first.code}: {said(first)}")
again = run(*words)
if first.code != 1 or again.code != 1:
    give_up(f"exits {first.code} and {again.code}: {said(again)}")
end(1, f"the job failed, and so did its resumption: {said(again)}")
