"""A declared category is its text in every interface, and a typed value in doubt is refused."""

import subprocess

import numpy as np
import pytest
import test_serving
from harness import flags
from test_parquet import PYARROW
from test_serving import Library, in_process, predict, write_rows

# A value of the first night, and one that comes later and has far more clicks.
PAIRS = {
    "version": ("4.1", "4.10"),
    "code": ("10", "010"),
    "consent": ("true", "True"),
    "tags": ("1.5", "1.50"),
}
OTHERS = {"version": "4.2", "code": "7", "consent": "false", "tags": "2.5"}
OPTIONS = {
    "format": "csv",
    "label": "click",
    "categorical": "version,code,consent",
    "list": "tags:|",
}
TO_PARQUET = "import pandas as p, sys; p.read_csv(sys.argv[1], dtype=str).to_parquet(sys.argv[2])"


def write_night(path, seed, has_later_values):
    random = np.random.default_rng(seed)
    picks = random.integers(3 if has_later_values else 2, size=(8000, len(PAIRS)))
    chances = 1 / (1 + np.exp(3 - 1.5 * (picks == 2).sum(axis=1) - 0.5 * (picks == 0).sum(axis=1)))
    values = [(name, [OTHERS[name], *pair]) for name, pair in PAIRS.items()]
    rows = [
        {"click": int(random.random() < chance)}
        | {name: texts[pick] for (name, texts), pick in zip(values, row, strict=True)}
        for row, chance in zip(picks, chances, strict=True)
    ]
    write_rows(path, rows)


def by_column(rows):
    return {name: [row[name] for row in rows] for name in PAIRS}


@in_process
@pytest.mark.parametrize("stored_as", ["csv", "parquet"])
def test_spellings_that_come_later_are_values_of_their_own(lab, stored_as):
    if stored_as == "parquet" and not PYARROW.exists():
        pytest.skip("Arrow was not fetched")

    def stored(name):
        if stored_as == "parquet":
            words = [PYARROW, "-c", TO_PARQUET, f"{name}.csv", f"{name}.parquet"]
            subprocess.run(words, cwd=lab.folder, check=True)
        return f"{name}.{stored_as}"

    usual = {name: pair[0] for name, pair in PAIRS.items()}
    typed = {"version": [4.1], "code": [10], "consent": [True], "tags": [[1.5]]}
    asked = [usual, *(usual | {name: pair[1]} for name, pair in PAIRS.items())]
    write_rows(lab.folder / "asked.csv", asked)
    for night in range(2):
        write_night(lab.folder / f"{night}.csv", night, has_later_values=night > 0)
        data = stored(night)
        lab.run("train", *flags(**OPTIONS, data=data, init="model", out="model", accept="all"))
        model = test_serving.nightjar.load(lab.folder / "model")
        if night == 0:
            assert model.predict(typed)[0] == model.predict(by_column(asked[:1]))[0]
            new = [usual | {name: PAIRS[name][1]} for name in ("version", "tags")]
            assert len(model.predict(by_column(new))) == len(new)
            for name, (learnt, later) in ("code", PAIRS["code"]), ("consent", PAIRS["consent"]):
                with pytest.raises(test_serving.nightjar.Error, match=f"learnt it as '{learnt}'"):
                    model.predict(by_column([usual | {name: later}]))
    scores = model.predict(by_column(asked))
    texts = {name: [text] for name, text in usual.items()}
    assert model.predict(texts | {"consent": [True]})[0] == scores[0]
    for name in "version", "code", "tags":
        with pytest.raises(test_serving.nightjar.Error, match=f"--categorical '{name}:number'"):
            model.predict(texts | {name: typed[name]})
    assert (scores[1:] > 2 * scores[0]).all(), scores
    np.testing.assert_array_equal(predict(lab, stored("asked")), scores)
    rows = [list(row.values()) for row in asked]
    np.testing.assert_array_equal(Library(lab.folder / "model", list(PAIRS)).score(rows), scores)
    for row, score in zip(asked, scores, strict=True):
        assert set(model.predict({name: [text] * 50 for name, text in row.items()})) == {score}


@in_process
def test_an_integer_reaches_a_postcode_whose_zero_comes_on_a_later_night(lab):
    options = flags(
        format="csv", label="click", categorical="zip:number", init="model", out="model"
    )
    for night, zips in enumerate([["10001", "94110"], ["10001", "94110", "02134"]]):
        random = np.random.default_rng(night)
        rows = [
            {"click": int(random.random() < (0.5 if code == "02134" else 0.05)), "zip": code}
            for code in random.choice(zips, 4000)
        ]
        write_rows(lab.folder / f"{night}.csv", rows)
        lab.run("train", *options, *flags(data=f"{night}.csv", accept="all"))
    model = test_serving.nightjar.load(lab.folder / "model")
    texts = model.predict({"zip": ["02134", "10001", "2135"]})
    assert texts[0] > 1.5 * texts[2]
    np.testing.assert_array_equal(model.predict({"zip": [2134, 10001]}), texts[:2])
