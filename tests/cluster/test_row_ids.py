"""With --id, a repeated row is certain. Series whose rows look alike are refused without it."""

import json
import subprocess
import sys

import numpy as np
import pytest
import test_parquet
from harness import BUILD, SANITIZED, flags
from nights import where, write
from old_logs import SERIES, save_hours
from test_released import extract
from test_repeated_rows import HELD

OVERLAP = "already holds rows"


def log(first, rows=3000, **more):
    """Its rows are of so few kinds that only `request` tells them apart."""
    request = first + np.arange(rows)
    rng = np.random.default_rng(first)
    columns = {"click": rng.integers(0, 2, rows), "site": rng.choice(["a", "b", "c"], rows)}
    return columns | {"request": request} | {k: np.resize(v, rows) for k, v in more.items()}


def joined(*logs):
    order = np.random.default_rng(0).permutation(sum(len(one["click"]) for one in logs))
    return {name: np.concatenate([one[name] for one in logs])[order] for name in logs[0]}


def head(columns, rows):
    return where(columns, np.arange(len(columns["click"])) < rows)


def save(lab, name, columns):
    (lab.folder / name).parent.mkdir(parents=True, exist_ok=True)
    write(columns, lab.folder / name)
    return name


def train(lab, data, code=0, **options):
    usual = {"format": "csv", "label": "click", "model": "count", "workers": 1, "servers": 2}
    usual |= {"init": "m", "out": "m", "id": "request", "ignore": "request"}
    done = lab.run("train", *flags(**usual | options, data=data), check=False)
    assert done.returncode == code, done.stderr
    return done.stdout + done.stderr


def version(lab):
    return json.loads((lab.folder / "m/report.json").read_text())["version"]


@pytest.mark.parametrize("options", [{}, {"epochs": 2, "workers": 2}, {"ignore": None}])
def test_one_repeated_row_is_found(lab, options):
    monday, tuesday = log(0), log(10_000)
    train(lab, save(lab, "mon.csv", monday), **options)
    said = train(lab, save(lab, "tue.csv", joined(tuesday, head(monday, 1))), 2, **options)
    assert OVERLAP in said and "tue.csv" in said
    assert HELD in train(lab, save(lab, "copy.csv", joined(monday)), **options)
    corrected = monday | {"click": 1 - monday["click"]}
    assert OVERLAP in train(lab, save(lab, "corrected.csv", corrected), 2, **options)
    train(lab, save(lab, "tue.csv", tuesday), **options)
    assert version(lab) == 2


def test_ids_do_not_change_what_is_learnt(lab):
    data = save(lab, "mon.csv", log(0, tags=["x|y", "z"], price=[1.5, 20, 300]))
    options = {"init": None, "list": "tags:|", "cross": "site:tags", "numeric": "price"}
    train(lab, data, **options)
    train(lab, data, **options, id=None, out="plain")
    assert lab.run("dump", "m").stdout == lab.run("dump", "plain").stdout != ""


def test_a_large_night_is_sampled_and_its_files_are_known_whole(lab):
    monday, small = log(0, 200_000), log(500_000, 3)
    save(lab, "mon/large.csv", monday), save(lab, "mon/small.csv", small)
    train(lab, "mon")
    tuesday = log(1_000_000, 200_000)
    save(lab, "tue/large.csv", joined(tuesday, head(monday, 200)))
    assert OVERLAP in train(lab, "tue", 2)
    (
        save(lab, "tue/large.csv", tuesday),
        save(lab, "tue/small.csv", small | {"site": np.full(3, "d")}),
    )
    assert "tue/small.csv" in train(lab, "tue", 2)


def totals():
    page = np.arange(2000)
    return {"click": page % 3, "shown": 5 + page % 7, "page": page}


TOTALS = {"trials": "shown", "model": "lr", "ignore": None, "categorical": "page"}


def test_equal_totals_are_new_under_another_folders_key(lab):
    options = TOTALS | {"id": "page,dt", "accept": "no-signal"}
    for day in 1, 2:
        train(lab, save(lab, f"logs/dt=2027-01-0{day}/part.csv", totals()), **options)
    assert version(lab) == 2
    # The date is now a column, and the options name the same id in another order and case.
    again = head(totals() | {"dt": np.full(2000, "2027-01-02T00:00:00Z")}, 5)
    said = train(
        lab, save(lab, "again.csv", again), 2, **options | {"id": "DT,page", "accept": "all"}
    )
    assert OVERLAP in said


def test_a_series_of_totals_is_refused_until_it_has_ids(lab):
    def night(day):
        return save(lab, f"logs/dt=2027-01-0{day}/part.csv", head(totals(), 2000 - day))

    options = TOTALS | {"id": None}
    assert 'id = ["page", "date"]' in train(lab, night(1), 2, **options)
    train(lab, night(1), **options, init=None)  # One job is no series.
    assert 'id = ["page", "date"]' in train(lab, night(2), 2, **options)


@pytest.mark.parametrize("has_ids", [False, True])
def test_files_that_differ_in_their_columns_need_ids_or_an_accept(lab, has_ids):
    def night(day):
        save(lab, f"{day}/app.csv", log(day * 10_000, device=["x", "y"]))
        save(lab, f"{day}/web.csv", log(day * 10_000 + 5000))
        return str(day)

    train(lab, night(1), id=None, init=None)
    said = train(lab, night(2), 2, id=None)
    assert 'id = ["request"]' in said and 'accept = ["uncompared:device"]' in said
    if has_ids:
        assert "earlier nights had no --id" in train(lab, "2", 2)
        train(lab, "2", accept="uncompared")
        train(lab, night(3))
        part = head(log(25_000, device=["x", "y"]), 2)
        assert OVERLAP in train(lab, save(lab, "again.csv", part), 2)
    else:
        train(lab, "2", id=None, accept="uncompared:device")
        train(lab, night(3), 2, id=None)
        train(lab, save(lab, "even.csv", log(90_000, device=["x", "y"])), id=None)


def test_folders_of_dates_and_hours_need_no_ids(lab):
    for day in 1, 2:
        for hour in 0, 1:
            save(lab, f"dt=2027-01-0{day}/hour=0{hour}/part.csv", log(day * 10_000 + hour * 5000))
        train(lab, f"dt=2027-01-0{day}", id=None, ignore=None)


def test_an_ordinary_series_takes_ids_midway_and_still_knows_its_earlier_nights(lab):
    monday = log(0)
    train(lab, save(lab, "mon.csv", monday), id=None, ignore=None)
    train(lab, save(lab, "tue.csv", log(10_000)), ignore=None)
    assert HELD in train(lab, save(lab, "copy.csv", joined(monday)), ignore=None)
    part = joined(head(monday, 1000), log(20_000))
    assert OVERLAP in train(lab, save(lab, "part.csv", part), 2, ignore=None)
    # The first command, though it now has ids, must not replace the series.
    train(lab, "mon.csv", ignore=None, init=None)
    assert version(lab) == 2


@pytest.mark.parametrize("later", [None, "request,site"], ids=["dropped", "changed"])
def test_other_ids_are_accepted_once(lab, later):
    monday = log(0)
    train(lab, save(lab, "mon.csv", monday))
    assert "known by --id request" in train(lab, save(lab, "tue.csv", log(10_000)), 2, id=later)
    train(lab, "tue.csv", id=later, accept="uncompared")
    train(lab, save(lab, "wed.csv", log(20_000)), id=later)
    assert HELD in train(lab, save(lab, "copy.csv", monday), id=later)


def test_ids_outlast_a_change_of_columns(lab):
    train(lab, save(lab, "mon.csv", log(0, desk=["x", "y"])))
    train(lab, save(lab, "tue.csv", log(10_000, floor=["1st", "2nd"])))
    assert OVERLAP in train(lab, save(lab, "again.csv", head(log(0), 1)), 2)


@pytest.mark.parametrize("way", ["at once", "in another file", "one value for many"])
def test_an_id_that_does_not_name_a_row_is_refused(lab, way):
    first, second = log(0, 100_000), log(200_000, 100_000)
    if way == "at once":
        first["request"] //= 2
    elif way == "in another file":
        second["request"][:500] = first["request"][-500:]
    else:
        second["request"][:] = 777_777
    save(lab, "mon/1.csv", first), save(lab, "mon/2.csv", second)
    said = train(lab, "mon", 2)
    assert "--id does not name a single row" in said
    train(lab, "mon", accept="copies")


def test_ids_that_begin_again_each_night_are_refused_with_the_cause(lab):
    train(lab, save(lab, "mon.csv", log(0)))
    said = train(lab, save(lab, "tue.csv", log(10_000) | {"request": np.arange(3000)}), 2)
    assert "add the date's column to --id" in said


def test_every_file_must_have_the_id(lab):
    (
        save(lab, "mon/1.csv", log(0, 10_000, serial=np.arange(10_000))),
        save(lab, "mon/2.csv", log(10_000)),
    )
    said = train(lab, "mon", 2, id="serial")
    assert "mon/2.csv" in said and "serial" in said


@pytest.mark.skipif(*test_parquet.pytestmark.args, **test_parquet.pytestmark.kwargs)
def test_ids_are_the_same_in_parquet_and_text(lab):
    times = [f"2027-01-01T05:{minute:02}:00.250Z" for minute in range(60)]
    monday = log(0, at=times, user=["u1", "u2", "u3"])
    options = {"id": "request,at,user", "ignore": "request,at"}
    train(lab, save(lab, "mon.csv", monday), **options)
    new = log(10_000, at=times, user=["u1"])
    save(lab, "new.csv", new), save(lab, "part.csv", joined(new, head(monday, 1)))
    script = """from pyarrow import csv, parquet
for name in "new", "part":
    table = csv.read_csv(name + ".csv")
    assert str(table.schema.field("at").type).startswith("timestamp")
    parquet.write_table(table, name + ".parquet")"""
    subprocess.run([test_parquet.PYARROW, "-c", script], cwd=lab.folder, check=True)
    assert OVERLAP in train(lab, "part.parquet", 2, **options)
    train(lab, "new.parquet", **options)


def test_ratings_need_ids_only_if_the_same_pairs_come_every_night(lab):
    def night(day):
        user = np.arange(4000)
        stars = np.random.default_rng(day).integers(1, 6, 4000)
        columns = {"user": user, "item": user % 50, "rating": stars, "day": np.full(4000, day)}
        return save(lab, f"{day}.csv", columns)

    checks = "no-signal,constant,calibration,worse,slices"
    options = {"format": "ratings", "model": "mf", "label": None, "ignore": None, "accept": checks}
    train(lab, night(1), **options, id=None)
    assert 'id = ["user", "item", "timestamp"]' in train(lab, night(2), 2, **options, id=None)
    options |= {"id": "user,item,day"}
    assert "Accept this once" in train(lab, "2.csv", 2, **options)
    train(lab, "2.csv", **options | {"accept": checks + ",uncompared"})
    train(lab, night(3), **options)
    lines = (lab.folder / night(4)).read_text() + (lab.folder / "3.csv").read_text().split()[5]
    (lab.folder / "4.csv").write_text(lines + "\n")
    assert OVERLAP in train(lab, "4.csv", 2, **options)


def test_a_replay_keeps_the_ids(lab):
    for day in range(3):
        train(lab, save(lab, f"{day}.csv", log(day * 10_000)))
    lab.run("replay", "m", 1)
    assert OVERLAP in train(lab, save(lab, "again.csv", head(log(20_000), 1)), 2)


def test_ids_end_the_false_refusals_of_sorted_nights(lab):
    def night(day):
        rng = np.random.default_rng(day)
        group, click = np.sort(rng.integers(0, 200, 20_000)), rng.random(20_000) < 0.01
        columns = log(day * 100_000, 20_000) | {"click": click.astype(int), "site": group}
        return save(lab, f"{day}.csv", columns)

    train(lab, night(0), id=None)
    assert OVERLAP in train(lab, night(1), 2)  # The first night has no ids to say otherwise.
    train(lab, "1.csv", accept="overlap,uncompared")
    train(lab, night(2))
    assert HELD in train(lab, night(0))


@pytest.mark.parametrize("ids", [None, "a,b,c,d,e,f,g,h"])
def test_an_ordinary_series_of_the_last_release_goes_on_and_knows_its_nights(lab, ids):
    extract(lab, "0.5.0-series", "series")
    options = SERIES["clicks"] | {"model": "lr", "id": ids}
    train(lab, save_hours(lab.folder, 3), **options)
    assert HELD in train(lab, save_hours(lab.folder, 1), **options)
    half = (lab.folder / "dt=2027-01-01/hour=00/part.csv").read_text().splitlines(True)[:150]
    data = save_hours(lab.folder, 4)
    (lab.folder / "dt=2027-01-04/hour=00/again.csv").write_text("".join(half))
    assert OVERLAP in train(lab, data, 2, **options)


def test_a_series_of_totals_of_the_last_release_takes_ids_with_one_accept(lab):
    extract(lab, "0.5.0-series", "series")
    options = SERIES["totals"] | {"model": "lr", "ignore": None, "id": "dt,a,b,c,d,e,f,g,h"}
    data = save_hours(lab.folder, 3)
    assert 'id = ["page", "date"]' in train(lab, data, 2, **options | {"id": None})
    assert "Accept this once" in train(lab, data, 2, **options)
    train(lab, data, **options, accept="uncompared")
    train(lab, save_hours(lab.folder, 4), **options)
    assert HELD in train(lab, save_hours(lab.folder, 1), **options)


FEED_WORKER = """
import nightjar, numpy as np
task = nightjar.join()
task.keep_numbers()
feed = nightjar.Feed(task)
while feed.begin_step(task.job.step_rows):
    rows = feed.read()
    if len(rows):
        site, price = rows.columns
        assert len(rows.numbers) == 1 and set(rows.numbers[0]) <= {1.5, 20}
        task.push(task.route(0, site), np.ones(len(site), int))
    task.commit(feed.end_step())
task.finish()
"""


@pytest.mark.skipif(SANITIZED, reason="Python cannot load a sanitized module")
def test_a_custom_worker_sees_no_column_of_ids(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "worker.py").write_text(FEED_WORKER)
    (lab.folder / "job.toml").write_text(
        'format = "csv"\nlabel = "click"\nid = ["request"]\nignore = ["request"]\n'
        'numeric = ["price"]\n[[matrix]]\nname = "n"\nrule = "count"\n'
    )
    monday = log(0, price=[1.5, 20])
    for code, night in (0, monday), (2, joined(log(10_000, price=[20.0]), head(monday, 1))):
        options = flags(data=save(lab, f"{code}.csv", night), init="m", out="m", workers=1)
        done = lab.run("run", "job.toml", *options, "--", sys.executable, "worker.py", check=False)
        assert done.returncode == code, done.stderr
    assert OVERLAP in done.stderr
