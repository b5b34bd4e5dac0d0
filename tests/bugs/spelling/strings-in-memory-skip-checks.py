#!/usr/bin/python3
"""Rounded ids and respelt dates are refused in a file, but score as unseen from memory.

The C library takes 1.23457E+11 for a new id. So does Python in a list, or in a column that also had
"unknown". Both take 1950-02-03 00:00:00 for a new value where the model has learnt 1950-02-03.

Kind: wrong answer
--control: the values are spelt as in training, and then none may be refused.
"""

import ctypes
import itertools

import numpy as np
import rig

import nightjar

# How training spells a value's number, and what other programs make of that text.
KINDS = {
    "id": (lambda n: str(123456789012 + n * 7654321987), lambda text: f"{int(text):.5E}"),
    "born": (lambda n: f"{1950 + n}-02-03", lambda text: text + " 00:00:00"),
    "joined": (lambda n: f"{1950 + n}-02-03 00:00:00", lambda text: text[:10]),
}
COLUMNS = list(itertools.product(KINDS, ("one", "list", "mixed")))


class Value(ctypes.Structure):
    _fields_ = (("data", ctypes.c_char_p), ("size", ctypes.c_size_t))


def score_in_c(row):
    library = ctypes.CDLL(f"{rig.BUILD}/libnightjar_model.so")
    library.nightjar_model_open.restype = library.nightjar_scorer_create.restype = ctypes.c_void_p
    model = ctypes.c_void_p(library.nightjar_model_open(b"m", ctypes.c_double(0)))
    names = (ctypes.c_char_p * len(row))(*map(str.encode, row))
    scorer = library.nightjar_scorer_create(model, names, ctypes.c_size_t(len(row)))
    values = (Value * len(row))(*(Value(text.encode(), len(text)) for text in row.values()))
    score = ctypes.c_float()
    library.nightjar_score(ctypes.c_void_p(scorer), values, ctypes.c_size_t(1), ctypes.byref(score))
    return None if np.isnan(score.value) else score.value


def score_in_python(row):
    try:
        return nightjar.load("m").predict({name: [text] for name, text in row.items()})[0]
    except nightjar.Error:
        return None


def cell(kind, shape, number, respelt=False):
    spell, respell = KINDS[kind]
    text = respell(spell(number)) if respelt else spell(number)
    if shape == "mixed" and number == 0:
        return "unknown"
    return f"['{text}']" if shape == "list" else text


def case():
    rng = np.random.default_rng(1)
    numbers = rng.integers(0, 20, (len(COLUMNS), 10_000))
    night = {"_".join(c): [cell(*c, int(n)) for n in numbers[i]] for i, c in enumerate(COLUMNS)}
    rig.write_csv("night.csv", dict(click=rig.clicks(rng, (numbers % 2 - 0.5).sum(0)), **night))
    rig.must(*"train --format csv --label click --data night.csv --out m".split())
    sound, wrong = {"_".join(column): cell(*column, 3) for column in COLUMNS}, []
    for column, score in itertools.product(COLUMNS, (score_in_c, score_in_python)):
        got = score(sound | {"_".join(column): cell(*column, 3, respelt=not rig.CONTROL)})
        if rig.CONTROL if got is None else got != score(sound):
            wrong.append(f"{'_'.join(column)} by {score.__name__}")
    return bool(wrong), f"{len(wrong)} wrong verdicts: {wrong}"


rig.main(case)
