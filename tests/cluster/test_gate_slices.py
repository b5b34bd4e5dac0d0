"""The check `slices`: a fault in a part of a night is refused by name, and mere change is not."""

import gzip
import re
import shutil
import subprocess

import numpy as np
import pytest
from harness import Lab
from nights import SLICE_FAULTS, BusySite, downsampled, every, where, without_clicks, write
from test_gate import CSV, SHAPE, train
from test_parquet import PYARROW
from test_parquet import pytestmark as needs_arrow

SITE = BusySite(seed=1, rows=40_000, rate=0.1)


def night(lab, log, name, **options):
    """Returns the exit code, and the reason that `slices` gave."""
    data = write(log, lab.folder / f"{name}.csv") if isinstance(log, dict) else log
    code, _, report = train(lab, data=data, init="model", **options)
    return code, "".join(each["reason"] for each in report["refusals"] if each["check"] == "slices")


@pytest.fixture(scope="session")
def first_busy_model(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("first-busy-night"))
    assert night(lab, SITE.day(0), "first") == (0, "")
    return lab.folder / "model"


@pytest.fixture
def second_night(lab, first_busy_model):
    shutil.copytree(first_busy_model, lab.folder / "model")
    return SITE.day(1)


@pytest.mark.parametrize("fault", [name for name in SLICE_FAULTS if "weights" not in name])
def test_the_refusal_names_the_slice(lab, second_night, fault):
    words, spoil = SLICE_FAULTS[fault]
    code, reason = night(lab, spoil(second_night), "bad")
    assert code == 2 and words in reason.split(";")[0]


def test_the_items_of_lists_are_slices(lab):
    def tagged(day):
        log = SITE.day(day)
        first, second = np.random.default_rng(day).integers(20, size=(2, len(log["click"])))
        tags = [f"['t{one}' 't{other}' 't{one}']" for one, other in zip(first, second, strict=True)]
        ads = np.char.add("[", log["geo"])
        return {"click": log["click"], "ads": np.char.add(ads, "]"), "tags": np.array(tags)}

    for day in 0, 1:
        assert night(lab, tagged(day), day) == (0, "")
    log = tagged(2)
    code, reason = night(lab, without_clicks(log, np.char.count(log["tags"], "t7") > 0), 2)
    assert code == 2 and reason.startswith("the item 't7' in column 'tags' has 0% clicks")


def priced(day, dearer=1):
    """The price and the tags tell the clicks. The ads, which are new each night, do not."""
    rng = np.random.default_rng(day)
    price = dearer * rng.lognormal(0, 1, 20_000)
    first, second, ad = rng.integers(20, size=(3, len(price)))
    odds = 0.12 * price**0.3 * np.exp(0.4 * (np.sin(first) + np.sin(second)))
    return {
        "click": (rng.random(len(price)) < odds / (1 + odds)).astype(int),
        "user": rng.integers(10**9, size=len(price)),
        "price": price.round(2),
        "tags": np.array([f"['t{a}' 't{b}']" for a, b in zip(first, second, strict=True)]),
        "ads": np.array([f"[a{day}-{each}]" for each in ad]),
    }


def test_respelt_items_are_unseen_values(lab):
    assert night(lab, priced(0), 0) == (0, "")
    log = priced(1)
    data = write(log | {"tags": np.char.upper(log["tags"])}, lab.folder / "bad.csv")
    code, checks, report = train(lab, data=data, init="model")
    assert (code, checks) == (2, ["unseen"])
    assert "'tags'" in report["refusals"][0]["reason"] and "'ads'" not in str(report["refusals"])
    assert night(lab, log, 1) == (0, "")


def test_a_number_may_move_if_the_clicks_follow_it(lab):
    assert night(lab, priced(0), 0) == (0, "")
    log = priced(1)
    for factor in 3, 1 / 3:
        code, reason = night(lab, log | {"price": (factor * log["price"]).round(2)}, "bad")
        assert code == 2 and reason.startswith("column 'price' has moved")
    assert night(lab, priced(1, dearer=2.5), 1) == (0, "")


@pytest.mark.parametrize("unused", ["", "0"])
def test_a_number_may_come_into_use(lab, unused):
    for day, step in (0, 50), (1, 1):
        rng = np.random.default_rng(day)
        user, price = rng.integers(10**9, size=20_000), rng.lognormal(0, 1, 20_000)
        log = {"click": (rng.random(len(price)) < price**1.2 / (9 + price**1.2)).astype(int)}
        log |= {"user": user, "price": np.where(every(log, step), price.round(2), unused)}
        assert night(lab, log, day) == (0, "")


def test_launches_weekends_and_new_labels_pass(lab, second_night):
    for day in range(1, 7):  # The A/B labels and the app's builds are all replaced on the way.
        assert night(lab, SITE.day(day), day) == (0, "")


def test_columns_without_effect_may_move_on_or_end(lab):
    for day in 0, 1:
        log = {key: SITE.day(day)[key] for key in ("click", "site")}
        minor = np.random.default_rng(day).integers(9, size=len(log["click"]))
        log["version"] = 4 + day + minor / 10
        log["arm"] = np.where(day, "", minor % 2)
        log["bucket"] = minor * (1 - day)
        log["rate"] = 1.1 + day / 10 + SITE.day(day)["hour"] // 4 / 100
        assert night(lab, log, day) == (0, "")


def test_a_value_that_filled_its_column_had_the_lift_of_the_night(lab):
    """Half of its clicks are missing on the second night, but they are few enough for chance."""
    row = np.arange(2000)
    log = {"click": (row % 40 == 0).astype(int), "user": row, "app": np.full(2000, "old")}
    assert night(lab, log, 0) == (0, "")
    is_old = row % 2 == 0
    click = np.where(is_old, row % 160 == 0, row % 28 == 1).astype(int)
    log = {"click": click, "user": row + 2000, "app": np.where(is_old, "old", "new")}
    assert night(lab, log, 1) == (0, "")


def test_an_accepted_change_is_the_new_past_and_so_is_the_old(lab, second_night):
    spoil = SLICE_FAULTS["a device has no clicks"][1]
    assert night(lab, spoil(second_night), 1, accept="slices") == (0, "")
    assert night(lab, spoil(SITE.day(2)), 2) == (0, "")
    assert night(lab, SITE.day(3), 3) == (0, "")


def test_hours_are_judged_where_only_the_order_gives_them(lab):
    def save(log, name):
        plain = write({key: log[key] for key in ("click", "site", "user")}, lab.folder / "plain")
        (lab.folder / name).write_bytes(gzip.compress(plain.read_bytes(), 1))
        return lab.folder / name

    assert night(lab, save(SITE.day(0), "first.gz"), 0) == (0, "")
    log = SITE.day(1)
    code, reason = night(lab, save(without_clicks(log, abs(log["hour"] - 10) <= 1), "bad.gz"), 1)
    assert code == 2 and re.match("the stretch from 2.% to 2.% of the input", reason)
    assert night(lab, save(where(log, np.argsort(log["click"])), "sorted.gz"), 1) == (0, "")


def test_weights_must_change_with_the_sampling(lab):
    assert night(lab, downsampled(SITE.day(0)), 0, weight="weight") == (0, "")
    log = downsampled(SITE.day(1))
    code, reason = night(lab, SLICE_FAULTS["weights of 8 for 10"][1](log), 1, weight="weight")
    assert code == 2 and "weigh 8 times as much as clicks, where they have weighed 10" in reason
    fewer = where(log, (log["click"] == 1) | (np.arange(len(log["click"])) % 2 == 0))
    fewer["weight"] = np.where(fewer["click"], 1, 20)
    assert night(lab, fewer, 1, weight="weight") == (0, "")


@needs_arrow
def test_parquet_with_timestamps_and_held_out_rows(lab):
    def save(log, name):
        times = np.array([f"2024-01-01 {hour:02}:30:00" for hour in log["hour"]])
        text = write({key: log[key] for key in ("click", "site")} | {"ts": times}, lab.folder / "a")
        code = "import sys; from pyarrow import csv, parquet as p; "
        code += "p.write_table(csv.read_csv(sys.argv[1]), sys.argv[2])"
        subprocess.run([PYARROW, "-c", code, text, lab.folder / name], check=True)
        return lab.folder / name

    assert night(lab, save(SITE.day(0), "first.parquet"), 0, format="parquet") == (0, "")
    spoil = SLICE_FAULTS["one hour has no clicks"][1]
    data, held_out = save(spoil(SITE.day(1)), "1.parquet"), save(spoil(SITE.day(2)), "2.parquet")
    code, reason = night(lab, data, 1, format="parquet", eval=held_out)
    assert code == 2 and re.match("the hour of '2024-01-01.08:30", reason)


def test_libsvm_features_and_rated_items(lab):
    def save(name, lines):
        (lab.folder / name).write_text("".join(lines))
        return lab.folder / name

    def features(day, lost=None):
        log = SITE.day(day)
        rows = zip(log["click"] * (log["device"] != lost), log["device"], log["site"], strict=True)
        return save(
            f"{day}.svm", (f"{c} {1 + int(d[1])}:1 {9 + int(s[1:])}:1\n" for c, d, s in rows)
        )

    def ratings(day, bombed=None):
        users, items, stars = (
            np.random.default_rng(day).integers((0, 0, 3), (500, 20, 6), (9000, 3)).T
        )
        rows = zip(users, items, np.where(items == bombed, 1, stars), strict=True)
        return save(f"{day}.csv", (f"{user},{item},{star}\n" for user, item, star in rows))

    for format, make, fault, words in [
        ("libsvm", features, "d2", "the index 3 in"),
        ("ratings", ratings, 7, "'7' in column 'item' has a mean rating of 1 "),
    ]:
        assert night(lab, make(0), 0, format=format, label=None) == (0, "")
        code, reason = night(lab, make(1, fault), 1, format=format, label=None)
        assert code == 2 and words in reason
        assert night(lab, make(1), 1, format=format, label=None) == (0, "")
        shutil.rmtree(lab.folder / "model")


def test_rows_do_not_repeat_for_losing_a_column(lab):
    logs = [{key: SITE.day(day)[key] for key in ("click", "geo", "user")} for day in (0, 1)]
    assert night(lab, logs[0], 0) == (0, "")
    assert night(lab, logs[1], 1, ignore="user") == (0, "")


def test_the_loss_shown_is_the_weighted_mean(lab):
    data = write(downsampled(SITE.day(0)), lab.folder / "day.csv")
    job = lab.train(**CSV, **SHAPE, data=data, weight="weight", epochs=100_000)
    status = job.wait_for(lambda status: status["rows_trained"] > 0)
    line = lab.run("status", *job.where).stdout
    # The mean falls from 0.69 towards a constant's 0.33. The sum for each row is five times that.
    assert 0 < status["loss"] < 0.8 and 0 < float(re.search(r"loss ([\d.]+)", line)[1]) < 0.8
