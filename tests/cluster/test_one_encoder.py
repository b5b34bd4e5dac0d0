"""A value of any type gets the same feature, whichever interface it comes through."""

import csv
import json
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD
from test_parquet import PYARROW
from test_parquet import pytestmark as pytestmark
from test_serving import Library, in_process, predict, train


@in_process
def test_a_typed_value_scores_as_the_learnt_text_or_is_refused(lab):
    words = [PYARROW, Path(__file__).with_name("typed_spellings.py"), BUILD / "nightjar"]
    env = lab.env | {"PYTHONPATH": str(BUILD / "python")}
    assert subprocess.check_output(words, cwd=lab.folder, env=env, text=True) == ""


@in_process
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("trained_on", ["typed.parquet", "json.csv"])
def test_every_interface_scores_every_type_alike(lab, seed, trained_on):
    def typed_columns(command, scores=""):
        words = [PYARROW, Path(__file__).with_name("typed_columns.py"), command, str(seed)]
        env = lab.env | {"PYTHONPATH": str(BUILD / "python")}
        return subprocess.check_output(words, cwd=lab.folder, env=env, input=scores, text=True)

    typed_columns("write")
    with (lab.folder / "python.csv").open(newline="") as file:
        names, *rows = csv.reader(file)
    words = ["--categorical", ",".join(name for name in names if name.startswith("category_"))]
    words += [f"--list={name}:," for name in names if name.startswith("list_")]
    words += ["--cross", "list_text:any_flag", "--quote", "double"]
    quote = "--quote", "double"  # Some values have two backslashes.
    words += quote
    train(lab, *words, data=trained_on, format="csv", label="click")
    expected = predict(lab, "typed.parquet")
    assert len(expected) == len(rows) and not np.isnan(expected).any()

    for text in "python.csv", "json.csv", "numpy.csv":
        np.testing.assert_array_equal(predict(lab, text, *quote), expected, text)
    np.testing.assert_array_equal(Library(lab.folder / "model", names).score(rows), expected)
    assert typed_columns("score", " ".join(map(str, expected))) == ""

    def explained(data):
        shown = lab.run("explain", "model", "--data", data, *quote, "--row", 7, "--json").stdout
        return [(line["column"], line["effect"]) for line in json.loads(shown)["effects"]]

    assert explained("typed.parquet") == explained("python.csv")

    # No two rows are read alike. In one model of a hundred, two 32-bit scores are equal by chance,
    # but only rows that are read alike tie in two models. See journal/one-encoder.md.
    assert sum((expected == score).sum() > 1 for score in expected) < 10
    shutil.rmtree(lab.folder / "model")
    train(lab, *words, data=trained_on, format="csv", label="click", learning_rate=0.02)
    assert len(set(zip(expected, predict(lab, "typed.parquet"), strict=True))) == len(rows)
