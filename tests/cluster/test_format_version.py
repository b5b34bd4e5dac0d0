"""Release 0.3.0 reads format version 3, and ignores the fields that it does not know.

So a model that it would score wrongly must have version 4, which it refuses.
One that 0.4.0 cannot read has version 5.
test_weekdays.py and test_noise.py check the same for their models.
"""

import json

import numpy as np
import pytest
from test_known_nights import visits, warm


def format_version(lab):
    return json.loads((lab.folder / "model/report.json").read_text())["model"]["version"]


# It takes a scored 4.10 for 4.1, even if no trained row had 4.10.
@pytest.mark.parametrize("options", [[], ["--categorical=app"]], ids=["inferred", "declared"])
def test_a_category_that_tells_4_10_from_4_1(lab, options):
    assert warm(lab, "1.csv", visits(1, app=["4.1", "beta", "rc"]), *options).returncode == 0
    assert format_version(lab) == 4


@pytest.mark.parametrize(("kind", "version"), [("lr", 3), ("fm", 3), ("deep", 5)])
def test_only_a_new_kind_of_model_changes_the_version_of_criteo_input(lab, kind, version):
    lab.run("generate", "clicks", "--out", "logs", "--rows", 3000)
    options = ["--format", "criteo", "--data", "logs/train", "--workers", 1, "--servers", 2]
    lab.run("train", *options, "--model", kind, "--out", "model", "--accept", "all")
    assert format_version(lab) == version


def test_a_list_whose_items_count_once(lab):
    log = visits(1, tags=np.array(["a;a", "a;b", "c"]))
    assert warm(lab, "1.csv", log, "--list=tags:;", "--features=tags").returncode == 0
    assert format_version(lab) == 4
