"""A number that leaves its first night's cuts keeps its effect, alone and in a cross."""

import numpy as np
import pytest
import test_serving
from harness import flags
from test_serving import Library, in_process, predict, write_rows

USUAL = [f"I{i}" for i in range(1, 14)] + [f"C{i}" for i in range(1, 27)]
OWN = [name.replace("I", "int_").replace("C", "cat_") for name in USUAL]


def values(number, group):
    return [str(number), *["1"] * 12, f"g{group}", *["x"] * 25]


@in_process
@pytest.mark.parametrize("model, cross", [("lr", "I1:C1"), ("fm", None), ("deep", None)])
def test_a_column_of_criteos_format_gains_cuts(lab, model, cross):
    options = flags(format="criteo", model=model, cross=cross, init="model", out="model")
    for night, low in enumerate([5000, 5700]):
        random = np.random.default_rng(night)
        rows = []
        for step, group in random.integers([500, 2], size=(12000, 2)):
            is_high = (step >= 250) != (cross is not None and group == 1)
            click = int(random.random() < (0.4 if is_high else 0.05))
            rows.append({"label": click} | dict(zip(OWN, values(low + step, group), strict=True)))
        write_rows(lab.folder / f"{night}.csv", rows)
        lab.run("train", *options, *flags(data=f"{night}.csv", accept="all"))
    asked = [values(5800, 0), values(6100, 0)]
    write_rows(lab.folder / "asked.csv", [dict(zip(OWN, row, strict=True)) for row in asked])
    scores = predict(lab, "asked.csv")
    assert scores[1] > 2 * scores[0], scores
    loaded = test_serving.nightjar.load(lab.folder / "model")
    assert list(loaded.columns) == USUAL
    for names in USUAL, OWN:
        columns = dict(zip(names, map(list, zip(*asked, strict=True)), strict=True))
        np.testing.assert_array_equal(loaded.predict(columns), scores)
        np.testing.assert_array_equal(Library(lab.folder / "model", names).score(asked), scores)
    if model != "deep":
        explained = lab.run("explain", "model", "--data", "asked.csv", "--row", "1").stdout
        assert any("I1.cuts2" in line and "5800" in line for line in explained.splitlines())
