"""One schema, from `inspect` through training to every way of scoring."""

import csv
import json
import math
import random
import re
import sys
from datetime import datetime, timedelta

import numpy as np
import pytest
from harness import BUILD, SANITIZED, flags

if not SANITIZED:  # An ordinary interpreter cannot load a sanitized module.
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

CSV = {"format": "csv", "label": "click"}


def day_of_rows(day, count):
    """Clicks follow the hour, a narrow measurement and a list's items."""
    draw = random.Random(day)
    for _ in range(count):
        time = datetime(2024, 3, day) + timedelta(seconds=draw.randrange(86400))
        size, tags = draw.gauss(1000, 5), draw.sample(range(30), 4)
        margin = math.sin(time.hour / 3.82) + (size - 1000) / 5 + sum(tag % 2 for tag in tags) - 4
        yield {
            "click": int(draw.random() < 1 / (1 + math.exp(-margin))),
            "time": time,
            "size": size,
            "tags": tags,
            "ad": draw.choice([7, 8, None]),
        }


def save(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


def scores(lab, data):
    return json.loads(lab.run("eval", "model", "--data", data, "--json").stdout)


def test_files_and_python_values_are_read_alike(lab):
    save(lab.folder / "monday", list(day_of_rows(4, 30_000)))
    tuesday = list(day_of_rows(5, 10_000))
    save(lab.folder / "tuesday", tuesday)
    options = CSV | {"data": "monday", "list": "tags:,"}

    table = lab.run("inspect", *flags(**options)).stdout
    for column, kind in {"time": "hour", "size": "numeric", "tags": "list"}.items():
        assert re.search(rf"^ +{column} +{kind} ", table, re.M)
    assert re.search(r"^ +ad +category +2 +3\d\.\d%", table, re.M)
    assert not (lab.folder / "model").exists()

    trained = lab.run("train", *flags(**options, eval="tuesday", out="model", matrices=2))
    assert "1 numeric (size)" in trained.stderr
    held_out = json.loads((lab.folder / "model/report.json").read_text())["eval"]
    assert held_out["auc"] > 0.8
    assert abs(held_out["calibration"] - 1) < 0.06
    assert math.isclose(scores(lab, "tuesday")["logloss"], held_out["logloss"], rel_tol=1e-3)

    if SANITIZED:
        return
    # As a data frame holds them: ids beside a missing one are floats.
    model = nightjar.load(lab.folder / "model")
    columns = {name.upper(): [row[name] for row in tuesday] for name in model.columns}
    columns["AD"] = np.array(columns["AD"], dtype=float)
    printed = np.array(lab.run("predict", "model", "--data", "tuesday").stdout.split(), np.float32)
    np.testing.assert_array_equal(model.predict(columns), printed)

    lines = (lab.folder / "tuesday").read_text().splitlines(keepends=True)
    (lab.folder / "bare").write_text("".join(lines[1:]))
    assert "--columns" in lab.run("predict", "model", "--data", "bare", check=False).stderr
    named = lab.run("predict", "model", "--data", "bare", "--columns", lines[0].strip())
    np.testing.assert_array_equal(np.array(named.stdout.split(), np.float32), printed)


def test_rows_that_sum_trials_train_like_the_trials(lab):
    rates = {"a": 0.05, "b": 0.4}
    draw = random.Random(1)
    rows = [{"ad": draw.choice("ab"), "shown": draw.randrange(1, 20)} for _ in range(5000)]
    for row in rows:
        row["click"] = sum(draw.random() < rates[row["ad"]] for _ in range(row["shown"]))
    save(lab.folder / "sums", rows)
    refusal = lab.run("train", *flags(**CSV, data="sums", out="model"), check=False)
    assert refusal.returncode == 2 and "--trials" in refusal.stderr
    lab.run("train", *flags(**CSV, data="sums", out="model", trials="shown"))
    assert abs(scores(lab, "sums")["calibration"] - 1) < 0.06
    if SANITIZED:
        return
    predicted = nightjar.load(lab.folder / "model").predict({"ad": list(rates)})
    np.testing.assert_allclose(predicted, list(rates.values()), atol=0.03)


def test_a_damaged_line_counts_once_in_several_epochs(lab):
    (lab.folder / "log").write_text("click,ad\n" + "1,a\n0,b\n" * 500 + "0\n")
    trained = lab.run("train", *flags(**CSV, data="log", out="model", epochs=3))
    assert "Skipped 1 damaged" in trained.stderr
    assert json.loads((lab.folder / "model/report.json").read_text())["rows_skipped"] == 1


def test_dated_batches_and_counters_leave_the_next_day_its_bias(lab):
    def day(number):
        for row, values in enumerate(day_of_rows(number, 6000)):
            passing = {
                "day": number,
                "batch": f"2027-01-0{number}/{row // 750}",
                "x": 6000 * number + row + 0.5,
            }
            yield {"click": values["click"], "size": values["size"]} | passing

    save(lab.folder / "6", list(day(6)))
    save(
        lab.folder / "late",
        [row | {"day": 5, "x": 35000} for row in day(6)],
    )
    for number, init in (4, None), (5, "model"):
        save(lab.folder / str(number), list(day(number)))
        trained = lab.run("train", *flags(**CSV, data=number, out="model", init=init))
        assert "Nothing is learnt from x," in trained.stderr
    today, late = (lab.run("predict", "model", "--data", name).stdout for name in ("6", "late"))
    assert today.split() == late.split()
    next_day = scores(lab, "6")
    assert next_day["auc"] > 0.65 and next_day["calibration"] == pytest.approx(1, abs=0.05)


def test_numbers_as_reports_write_them_are_read_or_named(lab):
    rows = [{"click": row["click"], "size": row["size"] - 1000} for row in day_of_rows(4, 3000)]
    save(lab.folder / "night", rows)
    lab.run("train", *flags(**CSV, data="night", out="model"))
    texts = ["cm", "-1.5", "(1.5)", "1.5-", "\uff0d\uff11\uff0e\uff15", "-1,50 €", "-150%", "1.5cm"]
    save(lab.folder / "report", [{"click": 1, "size": text} for text in texts])
    done = lab.run("predict", "model", "--data", "report")
    units, *same, last = done.stdout.split()
    assert (units, last) == ("nan", "nan") and same == [same[0]] * 6 and same[0] != "nan"
    assert "in column size, 'cm'" in done.stderr

    refused = lab.run("eval", "model", "--data", "report", check=False)
    assert refused.returncode == 2 and "2 of 8 lines are damaged" in refused.stderr
    allowed = lab.run("eval", "model", "--data", "report", "--max-damaged", 0.3, "--json")
    assert json.loads(allowed.stdout)["rows_skipped"] == 2
    if SANITIZED:
        return
    model = nightjar.load(lab.folder / "model")
    np.testing.assert_array_equal(model.predict({"size": texts[1:-1]}), np.array(same, np.float32))
    with pytest.raises(nightjar.Error, match="in column size, 'cm'"):
        model.predict({"size": texts})
