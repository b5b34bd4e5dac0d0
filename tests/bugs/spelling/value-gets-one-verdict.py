#!/usr/bin/python3
"""A value that another program has respelt gets its learnt score or a refusal, and never that of an unseen
value. That holds for a category and for a list's item, from CSV, Parquet and Python, with and without a
placeholder among the training values, and for `lr` and `deep`.

Kind: wrong answer
--control: the values are spelt as in training, and then none may be refused.
"""

import csv
import itertools
import uuid

import rig

rig.need_pyarrow()

import numpy as np  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

import nightjar  # noqa: E402

VALUES = 40


def user(number):
    return str(uuid.uuid5(uuid.NAMESPACE_OID, str(number)))


def grouped(mark):
    return lambda text: f"{int(text):,}".replace(",", mark).encode()


# How training spells a value's number, and what other programs make of that text.
KINDS = {
    "zip": (lambda n: f"{n * 137 + 3:05}", [lambda text: text.lstrip("0").encode()]),
    "ad": (
        lambda n: str(1001 + n * 1371),
        [*map(grouped, ",.'\N{NO-BREAK SPACE}"), lambda text: text.zfill(8).encode()],
    ),
    "user": (
        user,
        [lambda text: text.upper().encode(), lambda text: text.replace("-", "").encode()],
    ),
    "word": (lambda n: f"café{n}", [lambda text: text.encode("latin-1")]),
}
COLUMNS = list(itertools.product(KINDS, ("one", "list"), ("pure", "mixed")))


def cells(column, numbers, respell=str.encode, placeholders=False):
    kind, shape, purity = column
    texts = [respell(KINDS[kind][0](number)) for number in range(VALUES)]
    values = [texts[number] for number in numbers]
    if placeholders and purity == "mixed":
        values[::50] = [b"unknown"] * len(values[::50])
    return [[value] for value in values] if shape == "list" else values


def write_csv(path, table):
    def spell(cell):
        text = b'["%s"]' % cell[0] if isinstance(cell, list) else cell
        return text.decode(errors="surrogateescape")

    with open(path, "w", errors="surrogateescape", newline="") as file:
        rows = zip(*table.values(), strict=True)
        csv.writer(file, delimiter="\t").writerows([table, *(map(spell, row) for row in rows)])


def score_file(path):
    result = rig.run("predict", "lr", "--data", path)
    if result.code not in (0, 2):
        raise rig.CannotJudge(rig.said(result))
    return np.array(result.out.split(), np.float32) if result.code == 0 else None


def score_values(model, table):
    try:
        return model.predict(table)
    except nightjar.Error:
        return None


def case():
    rng = np.random.default_rng(1)
    numbers = rng.integers(0, VALUES, (len(COLUMNS), 20_000))
    clicks = rig.clicks(rng, (numbers % 2 - 0.5).sum(0) * 0.8)
    night = {"_".join(c): cells(c, numbers[i], placeholders=True) for i, c in enumerate(COLUMNS)}
    write_csv("night.tsv", {"click": [b"%d" % click for click in clicks], **night})
    plain = ",".join(name for name in night if "one" in name)
    data = ["--format", "csv", "--label", "click", "--categorical", plain, "--data", "night.tsv"]
    for kind in ("lr", "deep"):
        rig.must("train", *data, "--model", kind, "--out", kind)
    lr, deep = nightjar.load("lr"), nightjar.load("deep")
    sound = {"_".join(c): cells(c, numbers[i, :200]) for i, c in enumerate(COLUMNS)}
    wrong = []
    for i, column in enumerate(COLUMNS):
        name = "_".join(column)
        for respell in [str.encode] if rig.CONTROL else KINDS[column[0]][1]:
            table = {**sound, name: cells(column, numbers[i, :200], respell)}
            write_csv("scored.tsv", table)
            pq.write_table(pa.table(table), "scored.parquet")
            for way, model, scores in (
                ("CSV", lr, score_file("scored.tsv")),
                ("Parquet", lr, score_file("scored.parquet")),
                ("Python", lr, score_values(lr, table)),
                ("Python, deep", deep, score_values(deep, table)),
            ):
                if rig.CONTROL if scores is None else (scores != model.predict(sound)).any():
                    wrong.append(f"{name} as {table[name][0]} from {way}")
    return bool(wrong), f"{len(wrong)} wrong verdicts: {wrong[:6]}"


rig.main(case)
