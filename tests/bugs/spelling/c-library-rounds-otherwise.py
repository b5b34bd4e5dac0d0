#!/usr/bin/python3
"""The C library's scores of a deep model differ from those of `predict` in their last bits.

The model has a list column. On one machine and one build, about one row in four gets another
float from nightjar_score than from the command or Python. The difference is about 1e-7, so it
matters only to those who compare scores exactly, as the manual invites them to.

--control: the list is ignored.
"""

import ctypes
import random

import numpy as np
import rig

HEADER = ["click", "site", "ad", "history"]
OPTIONS = "--ignore history" if rig.CONTROL else ""


class Value(ctypes.Structure):
    _fields_ = [("data", ctypes.c_char_p), ("size", ctypes.c_size_t)]


def save(name, count, seed):
    chance, rows = random.Random(seed), []
    for _ in range(count):
        site, ads = chance.randrange(10), chance.sample(range(100), 4)
        odds = -1 + 0.2 * (site - 5) + sum(0.5 if ad % 2 else -0.5 for ad in ads)
        click = int(chance.random() < rig.sigmoid(odds))
        rows.append([str(click), f"s{site}", f"a{ads[0]}", str(ads[1:])])
    rig.write(name, "".join("\t".join(row) + "\n" for row in [HEADER, *rows]))
    return rows


def score_in_c(rows):
    library = ctypes.CDLL(f"{rig.BUILD}/libnightjar_model.so")
    pointer, size = ctypes.c_void_p, ctypes.c_size_t
    library.nightjar_model_open.restype = library.nightjar_scorer_create.restype = pointer
    model = library.nightjar_model_open(b"m", ctypes.c_double(0))
    names = (ctypes.c_char_p * len(HEADER))(*map(str.encode, HEADER))
    scorer = model and library.nightjar_scorer_create(pointer(model), names, size(len(HEADER)))
    texts = [text.encode() for row in rows for text in row]
    values = (Value * len(texts))(*[Value(text, len(text)) for text in texts])
    scores = np.zeros(len(rows), np.float32)
    place = pointer(scores.ctypes.data)
    if not scorer or library.nightjar_score(pointer(scorer), values, size(len(rows)), place):
        raise rig.CannotJudge("the library did not score")
    return scores


def case():
    save("train.tsv", 30000, 1)
    rows = save("held.tsv", 1000, 2)
    rig.must(
        *f"train --model deep --format csv --label click --data train.tsv --out m {OPTIONS}".split()
    )
    errors = abs(score_in_c(rows) - rig.predict("m", "held.tsv").astype(np.float32))
    return errors.max() > 0, f"{(errors > 0).sum()} of 1,000 differ, by up to {errors.max():.1e}"


rig.main(case)
