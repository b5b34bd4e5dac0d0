"""--model deep, from training through every way of scoring, and under faults."""

import csv
import json
import math
import os
import random
import signal
import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED, flags
from test_serving import Library

if not SANITIZED:  # An ordinary interpreter cannot load a sanitized module.
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

DEEP = {"format": "csv", "label": "click", "list": "tags:;", "model": "deep"}
SMALL = {"width": 8, "layers": "32,16"}
# At the default rate, that network may not have found tags x price when a small night ends.
QUICK = {"epochs": 4, "learning_rate": 0.006}
NETWORKS = pytest.mark.parametrize(
    "network", [{}, {"cross_layers": 2, "threads": 2}], ids=["plain", "crossed"]
)
COLUMNS = ["site", "ad", "slot", "price", "tags"]


def write_night(path, count, seed, columns=COLUMNS):
    """Clicks follow site x ad x slot, which no pairs can express, and tags x price.

    Returns the rows, and the log loss of their true chances.
    """
    draw = random.Random(seed)
    rows, loss = [], 0
    for number in range(count):
        site, ad, slot = draw.randrange(6), draw.randrange(4), draw.randrange(2)
        price, tags = draw.choice([1.5, 9]), draw.sample(range(6), draw.randrange(3))
        device = draw.randrange(2)
        margin = 1.5 * (-1) ** (site + ad + slot) + 0.3 * (site + ad + slot - 5) - 1
        margin += sum((-1) ** (tag + (price > 2)) for tag in tags) / 2
        margin += 2 * device - 1 if "device" in columns else 0
        chance = 1 / (1 + math.exp(-margin))
        click = int(draw.random() < chance)
        loss -= math.log(chance if click else 1 - chance) / count
        row = {"site": f"s{site}", "ad": f"a{ad}", "slot": f"p{slot}", "price": price}
        row |= {"tags": ";".join(f"t{tag}" for tag in tags), "device": f"d{device}"}
        row |= {"visitor": f"v{seed}x{number % 500}"}
        rows.append({"click": click} | {name: row[name] for name in columns})
    path.parent.mkdir(exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)
    return rows, loss


def train(lab, **options):
    lab.run("train", *flags(**DEEP | {"out": "model"} | options))
    return json.loads((lab.folder / options.get("out", "model") / "report.json").read_text())


def refusal(lab, **options):
    done = lab.run("train", *flags(**DEEP | {"out": "refused"} | options), check=False)
    assert done.returncode != 0 and not (lab.folder / "refused/report.json").exists()
    return done.stderr


def rows_of(lab, matrix):
    return [line for line in lab.dump() if line[0] == str(matrix)]


@NETWORKS
def test_it_learns_what_pairs_cannot_and_every_interface_scores_it_alike(lab, network):
    write_night(lab.folder / "night", 100_000, 1)
    rows, best = write_night(lab.folder / "test", 10_000, 2)
    report = train(
        lab, data="night", eval="test", **network, **(SMALL | QUICK if SANITIZED else {})
    )
    pairs = train(lab, data="night", eval="test", model="fm", out="pairs")
    assert report["eval"]["logloss"] < 1.03 * best < 0.9 * pairs["eval"]["logloss"]
    assert abs(report["eval"]["calibration"] - 1) < 0.05

    scores = json.loads(lab.run("eval", "model", "--data", "test", "--json").stdout)
    assert math.isclose(scores["logloss"], report["eval"]["logloss"], rel_tol=1e-6)
    printed = np.array(lab.run("predict", "model", "--data", "test").stdout.split(), dtype=float)
    explained = lab.run("explain", "model", "--data", "test", check=False)
    assert explained.returncode != 0 and "cannot be explained" in explained.stderr
    if SANITIZED:
        return
    model = nightjar.load(lab.folder / "model")
    values = model.predict({name: [row[name] for row in rows] for name in COLUMNS})
    assert np.array_equal(values, printed.astype(np.float32))
    for count in (1, 2, 7, 129):
        some = {name: [row[name] for row in rows[77 : 77 + count]] for name in COLUMNS}
        assert np.array_equal(model.predict(some), values[77 : 77 + count])
    library = Library(lab.folder / "model", COLUMNS)
    in_c = library.score([[row[name] for name in COLUMNS] for row in rows])
    assert np.array_equal(in_c, values)
    with pytest.raises(Exception, match="cannot be explained"):
        model.explain(rows[0])


@NETWORKS
def test_a_warm_start_keeps_the_network_with_other_servers_and_columns(lab, network):
    write_night(lab.folder / "monday", 100_000, 1)
    write_night(lab.folder / "tuesday", 2000, 2, COLUMNS[::-1])
    write_night(lab.folder / "wednesday", 40_000, 3, ["device", *COLUMNS])
    _, best = write_night(lab.folder / "test", 10_000, 4)
    _, best_by_device = write_night(lab.folder / "devices", 10_000, 5, ["device", *COLUMNS])
    parent = train(lab, data="monday", eval="test", **SMALL, **QUICK, **network)
    before = lab.run("predict", "model", "--data", "test").stdout

    # So few rows could not teach a new network anything.
    warm = {"init": "model", "accept": "volume", "learning_rate": 0.0015}
    report = train(lab, data="tuesday", eval="test", servers=4, **warm)
    assert report["eval"]["logloss"] < min(1.04 * best, 1.005 * parent["eval"]["logloss"])
    report = train(lab, data="wednesday", eval="devices", servers=2, **warm)
    assert report["eval"]["logloss"] < 1.04 * best_by_device
    assert "--width 8, --layers 32,16 and" in refusal(lab, data="test", init="model", width=4)
    assert "deep there, but lr here" in refusal(lab, data="test", init="model", model="lr")

    lab.run("rollback", "model", 1)
    assert lab.run("predict", "model", "--data", "test").stdout == before


def write_visits(path, seed, columns):
    """Each column holds the same 30 ids, spelt as codes that a category alone would rewrite."""
    draw = random.Random(seed)
    rows = []
    for _ in range(4000):
        ad, last, *seen = (draw.randrange(30) for _ in range(4))
        row = {"ad": f"{ad:012}", "last": f"{last:012}"}
        row |= {"tags": ";".join(f"{item:012}" for item in seen), "site": f"s{ad % 2}"}
        rows.append({"click": int(draw.random() < ad / 40)} | {name: row[name] for name in columns})
    lines = [rows[0].keys(), *(row.values() for row in rows)]
    path.write_text("".join(",".join(map(str, line)) + "\n" for line in lines))
    return rows


def test_equal_values_of_shared_columns_have_one_row_also_after_warm_starts(lab):
    columns = ["site", "ad", "tags"]
    stored = 30 + 2 + 1  # The ids, the sites and the list's length.
    write_visits(lab.folder / "monday", 1, columns)
    write_visits(lab.folder / "tuesday", 2, columns)
    rows = write_visits(lab.folder / "wednesday", 3, ["last", *columns])
    train(lab, data="monday", share="ad,tags", **SMALL)
    assert len(rows_of(lab, 0)) == stored
    train(lab, data="tuesday", init="model")
    assert len(rows_of(lab, 0)) == stored
    assert "separate tables" in refusal(lab, data="wednesday", init="model", share="site,last")
    train(lab, data="wednesday", init="model", share="last,ad")
    assert len(rows_of(lab, 0)) == stored

    printed = predictions(lab, "wednesday")
    assert np.corrcoef(printed, [int(row["ad"]) for row in rows])[0, 1] > 0.5
    if SANITIZED:
        return
    columns.append("last")
    values = {name: [row[name] for row in rows] for name in columns}
    assert np.allclose(nightjar.load(lab.folder / "model").predict(values), printed, atol=1e-6)
    in_c = Library(lab.folder / "model", columns).score([[row[n] for n in columns] for row in rows])
    assert np.allclose(in_c, printed, atol=1e-6)


def test_libsvm_values_interact_whatever_their_units(lab):
    draw = np.random.default_rng(1)
    for name, count in ("night", 60_000), ("test", 10_000):
        a, b, kind = draw.normal(size=count), draw.normal(size=count), draw.integers(0, 2, count)
        chances = 1 / (1 + np.exp(1 + kind - 2 * np.abs(a + b)))
        clicks = draw.random(count) < chances
        rows = zip(clicks, 5000 + 1000 * a, b / 1000, 10 + kind, strict=True)
        lines = "".join(f"{y:d} 1:{x:.6g} 2:{z:.6g} {index}:1\n" for y, x, z, index in rows)
        (lab.folder / name).write_text(lines)
    best = -np.log(np.where(clicks, chances, 1 - chances)).mean()
    options = {"format": "libsvm", "label": None, "list": None}
    report = train(lab, data="night", eval="test", **options, **SMALL, **QUICK)
    assert report["eval"]["logloss"] < 1.03 * best
    printed = predictions(lab, "test")
    loss = -np.log(np.where(clicks, printed, 1 - printed)).mean()
    assert math.isclose(loss, report["eval"]["logloss"], rel_tol=1e-3)
    (lab.folder / "zeros").write_text(lines.replace("\n", " 20:0 21:0\n"))
    assert np.array_equal(predictions(lab, "zeros"), printed)


def write_day(path, day, count, rate=1):
    """Rows in order of time, whose clicks follow a daily cycle. Returns their true chances."""
    draw = np.random.default_rng(day + 1)
    seconds = np.sort(draw.integers(0, 86_400, count))
    site = draw.integers(0, 20, count)
    chances = 1 / (1 + np.exp(2.5 - site / 20 - np.cos(seconds / 86_400 * 2 * np.pi) / 3))
    clicks = np.diff(np.floor(np.cumsum(rate * chances)), prepend=0).astype(int)
    times = np.datetime_as_string(np.datetime64("2026-03-02") + day + seconds.astype("m8[s]"))
    rows = (f"{a},{b},s{c},run{day}\n" for a, b, c in zip(clicks, times, site, strict=True))
    path.write_text("click,when,site,batch\n" + "".join(rows))
    return chances


def predictions(lab, data):
    return np.array(lab.run("predict", "model", "--data", data).stdout.split(), dtype=float)


def test_a_night_in_order_of_time_teaches_each_hour(lab):
    write_day(lab.folder / "0.csv", 0, 250_000)  # Fewer rows are mixed for any model.
    chances = write_day(lab.folder / "1.csv", 1, 24_000)
    train(lab, data="0.csv", list=None, **SMALL)
    ratios = (predictions(lab, "1.csv") / chances).reshape(8, -1).mean(axis=1)
    assert np.abs(ratios - 1).max() < 0.1, ratios


def test_a_small_night_with_more_clicks_by_chance_moves_the_level_little(lab):
    write_day(lab.folder / "0.csv", 0, 60_000)
    write_day(lab.folder / "1.csv", 1, 500, rate=1.25)  # Two deviations.
    chances = write_day(lab.folder / "2.csv", 2, 5000)
    for day in "0.csv", "1.csv":
        train(lab, data=day, list=None, init="model", accept="volume", **SMALL)
    assert abs(predictions(lab, "2.csv").sum() / chances.sum() - 1) < 0.06


def test_the_unit_of_the_weights_does_not_matter(lab):
    _, best = write_night(lab.folder / "test", 10_000, 2)
    write_night(lab.folder / "night", 100_000, 1)
    for name in "night", "test":
        header, *lines = (lab.folder / name).read_text().splitlines()
        (lab.folder / name).write_text(f"{header},w\n" + "".join(f"{x},1e-14\n" for x in lines))
    report = train(lab, data="night", eval="test", weight="w", epochs=3, **SMALL)
    assert report["eval"]["logloss"] < 1.04 * best


def test_a_thousand_columns_do_not_diverge(lab):
    draw = np.random.default_rng(1)
    values = draw.integers(0, 4, (4000, 1000))
    clicks = draw.random(len(values)) < 0.05 + values[:, 0] / 8
    lines = [",".join(["click", *(f"c{n}" for n in range(values.shape[1]))])]
    for click, row in zip(clicks, np.array(list("abcd"))[values].tolist(), strict=True):
        lines.append(",".join([str(int(click)), *row]))
    (lab.folder / "night").write_text("\n".join(lines) + "\n")
    train(lab, data="night", list=None, width=2, layers=8)
    assert abs(predictions(lab, "night").mean() / clicks.mean() - 1) < 0.15


def test_a_daily_cycle_and_a_name_for_the_night_leave_the_next_day_calibrated(lab):
    draw = np.random.default_rng(1)
    for day in range(2):
        seconds = np.sort(draw.integers(0, 86_400, 250_000))
        site = draw.integers(0, 20, len(seconds))
        chances = 1 / (1 + np.exp(2.5 - site / 20 - np.cos(seconds / 86_400 * 2 * np.pi) / 3))
        clicks = (draw.random(len(chances)) < chances).astype(int)
        times = np.datetime_as_string(np.datetime64("2026-03-02") + day + seconds.astype("m8[s]"))
        rows = (f"{a},{b},s{c},run{day}\n" for a, b, c in zip(clicks, times, site, strict=True))
        (lab.folder / f"{day}.csv").write_text("click,when,site,batch\n" + "".join(rows))
    report = train(lab, data="0.csv", eval="1.csv", list=None, **SMALL)
    assert abs(report["eval"]["calibration"] - 1) < 0.03
    scores = json.loads(lab.run("eval", "model", "--data", "1.csv", "--json").stdout)
    assert math.isclose(scores["logloss"], report["eval"]["logloss"], rel_tol=1e-6)


def test_each_value_has_a_row_until_it_expires(lab):
    columns = [*COLUMNS, "visitor"]
    counts = []
    for day in range(1, 5):
        write_night(lab.folder / f"2026-03-0{day}/log.csv", 3000, day, columns)
        options = {"init": "model", "expire_after": 1, "accept": "all"}
        train(lab, data=f"2026-03-0{day}", categorical="visitor", **SMALL, **options)
        counts.append(len(rows_of(lab, 0)))
    # The values of the first four columns, and the lengths and items of the list.
    lasting = (6 + 4 + 2 + 2) + (3 + 6)
    assert counts == [lasting + 500, lasting + 1000, lasting + 1000, lasting + 1000]
    assert len(rows_of(lab, 1)) == len(columns) * 8 + 1


def test_a_value_gets_its_row_at_its_min_count_which_warm_starts_keep(lab):
    ids = []
    for night, given in enumerate([5, None, None, 1]):  # A visitor comes twice a night.
        rows = [f"{(n + night) % 3 // 2},v{n % 500},once{night}x{n}\n" for n in range(1000)]
        (lab.folder / f"night{night}").write_text("click,visitor,request\n" + "".join(rows))
        options = {"list": None, "categorical": "visitor,request", "init": "model", "accept": "all"}
        ids.append(train(lab, data=f"night{night}", min_count=given, **SMALL, **options)["ids"])
    assert ids == [0, 0, 500, 1500]


def test_losing_workers_a_server_and_the_master_loses_no_row_and_no_quality(lab, brake):
    write_night(lab.folder / "night", 100_000, 1)
    _, best = write_night(lab.folder / "test", 10_000, 2)
    options = {"workers": 3, "step_rows": 64, "epochs": 4, "snapshot_bytes": 1 << 20}
    job = lab.train(data="night", eval="test", **DEEP, **SMALL, **options)
    status = job.wait_for_progress()
    for task in status["tasks"][:2]:
        os.kill(task["pid"], signal.SIGKILL)
    status = job.wait_for_progress(status)
    lab.kill_with_its_files(status["servers"][0])
    status = job.wait_for_progress(status)
    os.kill(status["master"]["pid"], signal.SIGKILL)
    report = job.finish()
    assert report["rows_trained"] == 400_000 and report["attempts_replaced"] >= 3
    assert report["eval"]["logloss"] < 1.03 * best


def test_a_warm_start_takes_one_epoch(lab):
    for night in range(2):
        write_night(lab.folder / f"night{night}", 2000, night)
    train(lab, data="night0", epochs=2, accept="all", **SMALL)
    assert "Give --epochs 1" in refusal(lab, data="night1", epochs=2, init="model")


def test_a_network_that_diverges_is_not_published(lab):
    write_night(lab.folder / "night", 20_000, 1)
    assert "diverged" in refusal(lab, data="night", learning_rate=1e9, layers="8,8,8,8,8,8")
    assert "diverged" in refusal(lab, data="night", learning_rate=100, fresh=True, **SMALL)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"layers": "4096,4096"}, "the limit is 16777216"),
        ({"layers": "64,0"}, "--layers must be a whole number"),
        ({"weights": 1000}, "a row of its own"),
        ({"model": "fm", "width": 4}, "are for --model deep"),
        ({"rank": 4}, "--rank is for"),
        ({"model": "fm", "share": "ad,tags"}, "--share is for --model deep"),
        ({"l1": 1}, "has no --l1"),
        ({"share": "ad"}, "two or more columns"),
        ({"share": "ad,tagz"}, "is not among the features"),
        ({"share": "ad,price", "numeric": "price"}, "for categories and lists"),
    ],
)
def test_options_that_do_not_apply_are_refused(lab, options, message):
    write_night(lab.folder / "night", 100, 1)
    assert message in refusal(lab, data="night", **options)
