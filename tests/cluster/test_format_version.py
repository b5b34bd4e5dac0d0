"""Every model has the current format version, which the scorers of earlier releases refuse."""

import json

import pytest


@pytest.mark.parametrize("kind", ["lr", "fm", "deep"])
def test_a_new_model_has_the_current_version(lab, kind):
    lab.run("generate", "clicks", "--out", "logs", "--rows", 3000)
    options = ["--format", "criteo", "--data", "logs/train", "--workers", 1, "--servers", 2]
    lab.run("train", *options, "--model", kind, "--out", "model", "--accept", "all")
    assert json.loads((lab.folder / "model/report.json").read_text())["model"]["version"] == 6
