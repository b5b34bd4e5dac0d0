"""The level table through the command: its options, its inputs, and series of earlier releases."""

import json

import numpy as np
import pytest
from harness import SANITIZED

pytestmark = pytest.mark.skipif(SANITIZED, reason="quality does not depend on the build")

MONDAY = np.datetime64("2024-09-09T00:00:00")
SITES = np.random.default_rng(1).normal(0, 0.5, 20)
CSV = {"format": "csv", "label": "click", "workers": 2, "servers": 2, "accept": "click-rate,volume"}


def draw_days(days, level, rows_of_day=12_000, seed=0):
    """Returns the rows' columns in order of time, and their true chances."""
    random = np.random.default_rng([seed, *days])
    day = np.repeat(days, rows_of_day)
    seconds = np.sort(day * 86400 + random.integers(0, 86400, len(day)))
    site = random.integers(0, len(SITES), len(day))
    chances = 1 / (1 + np.exp(1.2 - SITES[site] - level(seconds // 86400)))
    clicks = (random.random(len(day)) < chances).astype(int)
    times = (MONDAY + seconds.astype("m8[s]")).astype(str)
    return {"click": clicks, "site": np.char.add("s", site.astype(str)), "time": times}, chances


def write(path, columns):
    rows = zip(*(column.astype(str) for column in columns.values()), strict=True)
    path.write_text("".join(",".join(row) + "\n" for row in [columns, *rows]))


def train(lab, name, columns, **options):
    write(lab.folder / name, columns)
    state = lab.folder / f"{name}.state"
    return lab.train(**CSV, data=name, init="model", state=state, **options).finish()


def ratio_on(lab, day, level):
    columns, chances = draw_days([day], level, seed=9)
    write(lab.folder / "scored.csv", columns)
    scores = lab.run("predict", "model", "--data", "scored.csv").stdout.split()
    return np.array(scores, float).sum() / chances.sum()


def rise(day):
    return 0.5 * (day >= 2)


def test_day_keeps_a_late_night_from_setting_the_level(lab):
    for day in 2, 3, 1:
        columns, _ = draw_days([day], rise)
        del columns["time"]
        train(lab, f"night{day}.csv", columns, day=str(MONDAY + np.timedelta64(day, "D"))[:10])
    assert ratio_on(lab, 4, rise) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("model", ["lr", "deep"])
@pytest.mark.parametrize("days", [range(3, 7), range(6, 12)], ids=["monday", "saturday"])
def test_an_unseen_weekday_is_scored_like_a_seen_one_of_its_kind(lab, model, days):
    def weekend(day):
        return 0.5 * (day % 7 >= 5)

    for night in days[:2], days[2:-1], days[-1:]:
        train(lab, f"night{night[0]}.csv", draw_days(night, weekend)[0], model=model)
    assert ratio_on(lab, days.stop, weekend) == pytest.approx(1, abs=0.06)


def test_event_time_gives_shuffled_days_the_last_ones_level_and_is_remembered(lab):
    for days, options in ([1, 2], {"event_time": "time"}), ([-6, -5], {}):
        columns, _ = draw_days([day + 7 for day in days], lambda day: rise(day - 7))
        order = np.random.default_rng(1).permutation(len(columns["click"]))
        train(lab, f"days{days[0]}.csv", {k: v[order] for k, v in columns.items()}, **options)
        assert ratio_on(lab, 10, lambda day: rise(day - 7)) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--event-time", "when"], "not among the columns"),
        (["--event-time", "site"], "--timestamp site"),
        (["--day", "31/01/2024"], "2024-01-31"),
        (["--day", "2024-01-31", "--model", "count"], "lr, fm and deep"),
    ],
)
def test_a_wrong_option_is_refused_with_its_cause(lab, options, cause):
    write(lab.folder / "night.csv", draw_days([0], rise, 300)[0])
    words = "train --format csv --label click --data night.csv --out model".split()
    done = lab.run(*words, *options, check=False)
    assert done.returncode == 2 and cause in done.stderr


def weekend_and_holiday(day):
    return 0.4 * (day % 7 >= 5) - 0.5 * (day == 9)


@pytest.mark.parametrize("model", ["lr", "deep"])
def test_sampled_rows_with_weights_give_each_day_its_level(lab, model):
    columns, _ = draw_days(range(12), weekend_and_holiday, 20_000)
    kept = (columns["click"] == 1) | (np.arange(len(columns["click"])) % 4 == 0)
    columns["weight"] = np.where(columns["click"] == 1, 1, 4)
    train(
        lab, "history.csv", {k: v[kept] for k, v in columns.items()}, weight="weight", model=model
    )
    for day in 12, 14, 16:
        assert ratio_on(lab, day, weekend_and_holiday) == pytest.approx(1, abs=0.06), day


def test_the_gate_passes_a_history_that_ends_far_from_its_mean(lab):
    def fall(day):
        return -1.5 * (day >= 3)

    train(lab, "history.csv", draw_days(range(4), fall, 30_000)[0])
    assert ratio_on(lab, 4, fall) == pytest.approx(1, abs=0.06)


@pytest.mark.parametrize("model", ["lr", "deep"])
def test_a_series_without_a_table_keeps_its_weekdays(lab, model):
    """Releases up to 0.5.0 published day levels, and no table."""
    train(lab, "history.csv", draw_days(range(10, 21), weekend_and_holiday)[0], model=model)
    path = lab.folder / "model/report.json"
    report = json.loads(path.read_text())
    del report["checksum"], report["model"]["job"]["averages"]["tables"]
    path.write_text(json.dumps(report))
    for day in 21, 22:
        train(lab, f"{day}.csv", draw_days([day], weekend_and_holiday)[0], model=model)
    for day in 23, 26:
        assert ratio_on(lab, day, weekend_and_holiday) == pytest.approx(1, abs=0.06), day


def test_a_table_with_too_many_cells_is_coarsened_and_goes_on(lab):
    """The day's campaigns take turns, so four weeks have 5,376 cells. A few lines are damaged."""
    for days in range(10, 38), [38]:
        columns, _ = draw_days(days, weekend_and_holiday, 6000)
        rows = np.arange(len(columns["click"]))
        columns["campaign"] = np.char.add(
            "c", (np.repeat(days, 6000) % 2 * 8 + rows % 8).astype(str)
        )
        columns["click"] = np.where(
            rows % 1000 == 500, np.char.add("x", rows.astype(str)), columns["click"]
        )
        report = train(lab, f"{days[0]}.csv", columns)
    assert len(report["model"]["job"]["averages"]["tables"][0]) < 200_000
    for day in 39, 40:
        columns, chances = draw_days([day], weekend_and_holiday)
        columns["campaign"] = np.char.add("c", (np.arange(len(chances)) % 16).astype(str))
        write(lab.folder / "scored.csv", columns)
        scores = np.array(lab.run("predict", "model", "--data", "scored.csv").stdout.split(), float)
        assert scores.sum() == pytest.approx(chances.sum(), rel=0.07), day


def weekend(day):
    return 0.4 * (day % 7 >= 5)


def test_a_local_sunday_that_ends_on_monday_in_utc_is_no_rise(lab):
    def in_california(days, seed=0):
        columns, chances = draw_days(days, weekend, seed=seed)
        columns["time"] = np.char.add(columns["time"], "-08:00")
        return columns, chances

    train(lab, "history.csv", in_california(range(20))[0])
    train(lab, "sunday.csv", in_california([20])[0])
    columns, chances = in_california(range(21, 28), seed=9)
    write(lab.folder / "scored.csv", columns)
    scores = np.array(lab.run("predict", "model", "--data", "scored.csv").stdout.split(), float)
    assert scores.sum() == pytest.approx(chances.sum(), rel=0.05)


def test_many_rows_of_a_clock_far_ahead_do_not_push_the_others_out(lab):
    columns, _ = draw_days(range(12), weekend)
    is_wrong = np.arange(len(columns["click"])) % 40 == 0
    columns["time"] = np.where(is_wrong, "2059-01-01T00:00:00", columns["time"])
    train(lab, "history.csv", columns)
    for day in 12, 14:
        assert ratio_on(lab, day, weekend) == pytest.approx(1, abs=0.06), day


def test_a_quiet_weekend_at_the_end_of_a_job_does_not_set_the_level(lab):
    weekdays, _ = draw_days(range(5), weekend, 50_000)
    quiet, _ = draw_days([5, 6], weekend, 3000)
    train(lab, "week.csv", {name: np.append(weekdays[name], quiet[name]) for name in quiet})
    for day in 7, 12:
        assert ratio_on(lab, day, weekend) == pytest.approx(1, abs=0.07), day
