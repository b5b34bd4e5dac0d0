"""With --event-time, a PyTorch module gets the level table of the built-in models."""

import os
import signal

import numpy as np
import pytest
from harness import ROOT
from test_level_table import MONDAY, SITES, write
from test_outputs import column, generate
from test_outputs import write as write_rows
from test_serve import Service, tensor
from test_torch import PYTHON, log_losses, pytestmark, python, python_path

__all__ = ["python_path", "pytestmark"]
MODULES = ROOT / "tests/cluster/timed_modules.py"
JOB = "label = 'click'\nlist = 'tags:|'\nnumeric = 'price'"
FRIDAY, SATURDAY = 11, 12  # Of the second week.


def write_days(lab, name, days, rows_of_day=20_000):
    """Weekends and evenings have more clicks. Returns the columns, and each row's true chance."""
    random = np.random.default_rng(days)
    day = np.repeat(days, rows_of_day)
    seconds = np.sort(day * 86400 + random.integers(0, 86400, len(day)))
    site, price, taste = random.integers(0, len(SITES), len(day)), *random.random((2, len(day)))
    weekend, evening = day % 7 >= 5, seconds % 86400 >= 18 * 3600
    chances = 1 / (1 + np.exp(2 - SITES[site] - price - 0.5 * weekend - 0.4 * evening))
    columns = {
        "time": (MONDAY + seconds.astype("m8[s]")).astype(str),
        "click": (random.random(len(day)) < chances).astype(int),
        "site": np.char.add("s", site.astype(str)),
        "tags": random.choice(["", "a", "a|b"], len(day)),
        "price": price.round(2),
        "taste": np.char.add(taste.round(2).astype(str), " 0.5"),
        "weekend": weekend.astype(int),
    }
    write(lab.folder / name, columns)
    return columns, chances


def start(lab, data, module="Timed", action="train", job=JOB, **options):
    (lab.folder / "job.toml").write_text(f"format = 'csv'\n{job}\n")
    options = {"workers": 1, "servers": 2, "init": "model", "accept": "volume"} | options
    program = "--", PYTHON, MODULES, module, action
    return lab.train("job.toml", *program, command="run", data=data, **options)


def check_levels(lab):
    """The days and the evenings of the next week must be right."""
    columns, chances = write_days(lab, "test", [FRIDAY, SATURDAY])
    scores = np.array(python(lab, MODULES, "Timed", "score")["scores"])
    evening = columns["time"].astype("M8[h]").astype(int) % 24 >= 18
    groups = 2 * columns["weekend"] + evening
    ratios = np.bincount(groups, scores) / np.bincount(groups, chances)
    assert ratios == pytest.approx([1] * 4, abs=0.06)


@pytest.mark.parametrize(
    "param",
    ["embeds=site", "embeds=site+time+time.weekday", "embeds=site+weekend"],
    ids=["blind", "embeds the time", "embeds a flag"],
)
def test_sundays_module_knows_weekdays_and_hours_and_counts_them_once(lab, param):
    for days in [0, 1, 2, 3, 4], [5], [6]:
        write_days(lab, f"days{days[0]}", days)
        start(lab, f"days{days[0]}", event_time="time", param=param).finish()
    check_levels(lab)


def test_a_series_takes_up_the_table_and_remembers_it_and_all_scorers_agree(lab):
    for days, options in ([0, 1, 2], {}), ([3, 4], {"event_time": "time"}):
        write_days(lab, f"days{days[0]}", days)
        start(lab, f"days{days[0]}", **options).finish()
    columns, _ = write_days(lab, "test", [FRIDAY, SATURDAY], 2000)
    before = python(lab, MODULES, "Timed", "score")["eval"]
    write_days(lab, "weekend", [5, 6])
    report = start(lab, "weekend", eval="test").finish()
    scored = python(lab, MODULES, "Timed", "score")
    loss = pytest.approx(log_losses(columns["click"], scored["scores"]), rel=1e-5)
    assert report["eval"]["logloss"] == loss and scored["eval"]["logloss"] == loss
    compared = report["gate"]["comparison"]["plain"]
    assert compared["loss"] == loss
    assert compared["previous_loss"] == pytest.approx(before["logloss"], rel=1e-5)

    service = Service(lab.start(PYTHON, MODULES, "Timed", "serve"))
    names = "time", "site", "tags", "price"
    inputs = [tensor(name, columns[name].astype(str).tolist()) for name in names]
    status, reply = service.call(f"{service.path}/infer", {"inputs": inputs})
    assert status == 200, reply
    np.testing.assert_allclose(reply["outputs"][0]["data"], scored["scores"], atol=1e-6)
    status, reply = service.call(f"{service.path}/infer", {"inputs": inputs[1:]})
    assert status == 400 and "time is missing" in reply["error"]
    check_levels(lab)


@pytest.mark.parametrize(("span", "epochs"), [(None, 1), (4, 2)])
def test_the_levels_are_counted_once_while_every_role_is_killed(lab, span, epochs):
    columns, _ = write_days(lab, "week", list(range(7)))
    write_days(lab, "test", [FRIDAY], 2000)
    (lab.folder / "hold").touch()
    options = {"workers": 2, "servers": 3, "span_steps": span, "epochs": epochs, "eval": "test"}
    job = start(lab, "week", event_time="time", **options)
    status = job.wait_for_progress()
    for role in [status["tasks"][0], status["servers"][1], status["master"]]:
        os.kill(role["pid"], signal.SIGKILL)
    (lab.folder / "hold").unlink()
    report = job.finish()
    assert (report["rows"], report["clicks"]) == (140_000, columns["click"].sum())
    check_levels(lab)


def test_a_clicks_own_step_does_not_lower_the_level_of_conversions(lab):
    rows, later = generate(lab, 1, 300_000), generate(lab, 2)
    write_rows(lab, "test", later)
    job = "label = ['click', 'conversion:given=click']"
    start(lab, write_rows(lab, "night", rows), "Funnel", job=job, event_time="time").finish()
    predicted = np.array(python(lab, MODULES, "Funnel", "score")["scores"])[:, 1]
    clicks = column(later, "true_click")
    ratio = predicted @ clicks / (column(later, "true_conversion") @ clicks)
    luck = column(rows, "conversion").sum() / (
        column(rows, "true_conversion") @ column(rows, "click")
    )
    assert ratio / luck == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"event_time": "time", "action": "own-loss"}, "neither labels= nor loss="),
        ({"event_time": "time", "param": "numbers=weekend"}, "Numbers or a Vector"),
        ({"event_time": "time", "param": "vector=taste"}, "Numbers or a Vector"),
        ({"event_time": "when"}, "no column 'when'"),
        ({"day": "2024-09-09"}, "only beside --event-time"),
    ],
    ids=["own loss", "number", "vector", "unknown", "day"],
)
def test_what_the_table_cannot_take_is_refused_with_its_cause(lab, options, cause):
    write_days(lab, "night", [0], 2000)
    job = start(lab, "night", **options)
    assert job.process.wait() != 0 and cause in job.process.output, job.process.output


def test_lists_too_long_for_the_table_are_refused(lab):
    columns, _ = write_days(lab, "short", [0], 2000)
    write(lab.folder / "long", columns | {"tags": np.full(2000, "|".join(map(str, range(600))))})
    job = start(lab, "long", event_time="time")
    assert job.process.wait() == 2 and "Shorten the lists" in job.process.output, job.process.output
