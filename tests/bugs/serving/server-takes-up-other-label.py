#!/usr/bin/python3
"""A model of another label is published into a folder that a server follows."""

import ctypes
import os
import random

from rig import CONTROL, NIGHTJAR, end, must, run, scratch, write

with scratch():
    random.seed(1)
    for name in ("first.csv", "second.csv"):
        sites = [random.randrange(20) for _ in range(30000)]
        write(
            name,
            "click,bounce,site\n"
            + "".join(
                f"{int(random.random() < 0.02 + s / 200)},{int(random.random() < 0.9 - s / 50)},s{s}\n"
                for s in sites
            ),
        )
    train = ["train", "--format", "csv", "--features", "site", "--out", "m"]
    must(*train, "--data", "first.csv", "--label", "click")
    c = ctypes.CDLL(os.path.join(os.path.dirname(NIGHTJAR), "libnightjar_model.so"))
    c.nightjar_model_open.restype = c.nightjar_scorer_create.restype = ctypes.c_void_p
    model = ctypes.c_void_p(c.nightjar_model_open(b"m", ctypes.c_double(0)))
    scorer = ctypes.c_void_p(
        c.nightjar_scorer_create(model, (ctypes.c_char_p * 1)(b"site"), ctypes.c_size_t(1))
    )

    class Value(ctypes.Structure):
        _fields_ = [("data", ctypes.c_char_p), ("size", ctypes.c_size_t)]

    def score():
        chance = ctypes.c_float()
        c.nightjar_score(
            scorer, ctypes.byref(Value(b"s3", 2)), ctypes.c_size_t(1), ctypes.byref(chance)
        )
        return chance.value

    before = score()
    second = run(*train, "--data", "second.csv", "--label", "click" if CONTROL else "bounce")
    if second.code != 0:
        end(
            2 if CONTROL or second.code == 1 else 0, f"train gave exit {second.code}: {second.last}"
        )
    moved, check, after = c.nightjar_model_refresh(model), c.nightjar_model_check(model), score()
    end(
        0 if abs(after - before) < 0.05 else 1,
        f"refresh gave {moved} and check {check}; the chance of a click went from {before:.3f} to {after:.3f}",
    )
