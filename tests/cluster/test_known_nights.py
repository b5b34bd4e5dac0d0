"""Nights stay known as columns and files change, and new nights are not taken for known ones."""

import json
import os

import numpy as np
import pytest
from nights import where, write
from storage_servers import start_nginx
from test_gate import train
from test_repeated_rows import HELD
from test_versions import night


def visits(seed, rows=3000, **more):
    rng = np.random.default_rng(seed)
    ad = rng.integers(0, 20, rows)
    log = {"click": (rng.random(rows) < 0.1 + 0.2 * (ad % 2)).astype(int), "ad_id": ad}
    log["user"] = np.char.add("u", rng.integers(0, 10**9, rows).astype(str))
    return log | {name: rng.choice(values, rows) for name, values in more.items()}


def warm(lab, name, log, *more):
    words = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]
    words += ["--workers", 1, "--servers", 2, "--data", write(log, lab.folder / name)]
    return lab.run("train", *words, *more, check=False)


AMOUNTS = [f"{cents / 100}" for cents in range(1, 900, 7)]


@pytest.mark.parametrize(
    ("first", "later"),
    [("0", AMOUNTS), ("0.5", AMOUNTS), ("NULL", AMOUNTS), ("none", [*AMOUNTS, *["none"] * 40])],
    ids=["zero", "fraction", "null", "word"],
)
def test_a_night_is_known_after_a_column_got_its_type(lab, first, later):
    log = visits(1, discount=[first])
    for name, rows in ("1.csv", log), ("2.csv", visits(2, discount=later)):
        assert warm(lab, name, rows, "--accept", "all").returncode == 0
    assert HELD in warm(lab, "copy.csv", log, "--accept", "all").stderr
    part = warm(lab, "part.csv", where(log, np.arange(3000) < 1000), "--accept", "all")
    assert part.returncode == 2 and "already holds rows" in part.stderr


def test_untouched_nights_are_skipped_after_a_column_got_its_type(lab):
    for day, values in (1, [""] * 999 + ["NULL", "free", "1.5"]), (2, AMOUNTS):
        done = warm(lab, f"{day}.csv", visits(day, discount=values), "--accept", "all")
        assert done.returncode == 0, done.stderr
    words = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]
    lab.run("train", *words, "--data", "1.csv", "2.csv")
    assert json.loads((lab.folder / "model/report.json").read_text())["version"] == 2


@pytest.mark.parametrize("way", ["one of two files", "state", "http"])
def test_a_change_that_keeps_size_and_time(lab, way):
    rows = [f"{row % 2},u{row}\n" for row in range(20_000)]
    (lab.folder / "www").mkdir()
    url = start_nginx(lab, lab.folder / "www") if way == "http" else "www"
    more = ["--state", "state"] if way == "state" else []

    def save():
        (lab.folder / "www/day.csv").write_text("y,x\n" + "".join(rows))
        os.utime(lab.folder / "www/day.csv", (1_700_000_000, 1_700_000_000))

    save()
    (lab.folder / "other.csv").write_text("y,x\n1,a\n0,b\n")
    night(lab, f"{url}/day.csv", *["other.csv"] * (way == "one of two files"), more=more)
    save()
    night(lab, f"{url}/day.csv", more=more)
    assert json.loads((lab.folder / "model/report.json").read_text())["version"] == 1
    rows[5000] = rows[5000].replace("u", "v")
    save()
    assert "have changed since" in night(lab, f"{url}/day.csv", code=2, more=more)


def rewrite(file, log):
    """Keeps the file's time."""
    stat = file.stat()
    os.utime(write(log, file), ns=(stat.st_atime_ns, stat.st_mtime_ns))


def rerun(lab, *more):
    words = ["--format", "csv", "--label", "click", "--init", "model", "--out", "model"]
    return lab.run("train", *words, "--accept", "all", "--data", *more, check=False)


@pytest.mark.parametrize("way", ["ignored column", "new column", "weights"])
def test_a_night_is_not_skipped_without_proof(lab, way):
    log = visits(1, rows=20_000, weight=[1, 2], referrer=["a", "b"])
    plain = ["--ignore", "weight,referrer"]
    assert warm(lab, "1.csv", log, *plain).returncode == 0
    assert (
        warm(lab, "2.csv", visits(2, weight=[1], referrer=["a"]), *plain, "--accept=all").returncode
        == 0
    )
    other = {
        "ignored column": ["--ignore", "weight,referrer,ad_id"],
        "new column": ["--ignore", "weight"],
        "weights": ["--ignore", "referrer", "--weight", "weight"],
    }[way]
    for files in ["1.csv"], ["1.csv", "2.csv"]:
        assert rerun(lab, *files, *other).returncode == 0  # The inodes prove it.
    log["click"][3000:6000] = 1
    rewrite(lab.folder / "1.csv", log)
    done = rerun(lab, "1.csv", *other)
    assert done.returncode == 2 and "nothing proves" in done.stderr and "1.csv" in done.stderr
    assert json.loads((lab.folder / "model/report.json").read_text())["version"] == 2


def downsampled_visits(seed):
    log = visits(seed, rows=20_000)
    return log | {"weight": np.where(log["click"], 1, 10)}


def mixed(old, new, share):
    taken = np.arange(len(old["user"])) < share * len(old["user"])
    order = np.random.default_rng(0).permutation(len(taken))
    return {name: np.where(taken, old[name], new[name])[order] for name in old}


@pytest.mark.parametrize("share", [0.05, 0.5, 0.8])
def test_weighted_rows_that_come_again_in_another_order(lab, share):
    first, second = downsampled_visits(1), downsampled_visits(2)
    assert warm(lab, "1.csv", first, "--weight=weight").returncode == 0
    done = warm(lab, "2.csv", mixed(first, second, share), "--weight=weight")
    assert done.returncode == 2 and "already holds rows" in done.stderr
    done = warm(lab, "2.csv", second, "--weight=weight")
    assert done.returncode == 0 and "cannot be compared" not in done.stderr


def test_weighted_rows_that_are_twice_in_a_night_or_held_out_too(lab):
    first = downsampled_visits(1)
    (lab.folder / "data").mkdir()
    data = write(first, lab.folder / "data/a.csv")
    other = write(mixed(first, downsampled_visits(2), 0.75), lab.folder / "b.csv")
    assert train(lab, data=data, eval=other, weight="weight")[:2] == (2, ["held-out-overlap"])
    other.rename(lab.folder / "data/b.csv")
    assert train(lab, data=data.parent, weight="weight")[:2] == (2, ["copies"])


@pytest.mark.parametrize(
    "later",
    [[], ["--weight=weight"], ["--ignore=weight,user"]],
    ids=["a new column", "weights", "an ignored column"],
)
def test_rows_are_compared_across_a_change_of_columns(lab, later):
    first = downsampled_visits(1)
    assert warm(lab, "1.csv", first, "--ignore=weight").returncode == 0
    copy = warm(lab, "copy.csv", first, *later, "--accept=all")
    assert copy.returncode == 2 and "already holds rows" in copy.stderr
    for day in 2, 3:
        log = downsampled_visits(day)
        part = warm(lab, "part.csv", mixed(first, log, 0.1), *later, "--accept=all")
        assert part.returncode == 2 and "already holds rows" in part.stderr
        done = warm(lab, f"{day}.csv", log, *later, "--accept=all")
        assert done.returncode == 0 and "uncompared" not in done.stdout + done.stderr


def test_rows_that_cannot_be_compared_are_refused_once(lab):
    def renamed(seed):
        return {name.replace("user", "visitor"): column for name, column in visits(seed).items()}

    assert warm(lab, "1.csv", visits(1), "--model=count").returncode == 0
    done = warm(lab, "2.csv", renamed(2), "--model=count")
    assert done.returncode == 2 and "--accept uncompared" in done.stderr
    assert warm(lab, "2.csv", renamed(2), "--model=count", "--accept=uncompared").returncode == 0
    assert warm(lab, "3.csv", renamed(3), "--model=count").returncode == 0


@pytest.mark.parametrize(
    "word", ["--ignore=desk --accept=uncompared:desk", "--accept=columns:desk"]
)
def test_a_lost_column_passes_only_by_an_accept_that_names_it(lab, word):
    usual = "--accept=unseen,slices,no-signal,constant,calibration"
    assert warm(lab, "1.csv", visits(1, desk=["a", "b"]), usual).returncode == 0
    done = warm(lab, "2.csv", visits(2), usual, "--ignore=desk", "--accept=uncompared:user")
    assert done.returncode == 2 and '["uncompared:desk"]' in done.stderr
    assert warm(lab, "2.csv", visits(2), usual, *word.split()).returncode == 0
    assert warm(lab, "3.csv", visits(3), usual).returncode == 0


def totals(seed, kind, first_user):
    """One row for each of 6,000 users."""
    rng, user = np.random.default_rng(seed), first_user + np.arange(6000)
    log = {"user": user, "item": user % 200, "value": rng.integers(1, 6, 6000)}
    return log | ({"shown": rng.integers(20, 22, 6000)} if kind == "trials" else {})


def train_totals(lab, kind, **logs):
    options = {
        "trials": ["--format=csv", "--label=value", "--trials=shown", "--categorical=user"],
        "ratings": ["--format=ratings"],
    }[kind]
    options += ["--init=model", "--out=model", "--workers=1", "--servers=2"]
    options += [
        "--accept=volume,unseen,slices,no-signal,constant,calibration,worse,repeats,uncompared"
    ]
    files = [write(log, lab.folder / f"{name}.csv") for name, log in logs.items()]
    return lab.run("train", *options, "--data", *files, check=False)


@pytest.mark.parametrize("kind", ["trials", "ratings"])
def test_totals_that_come_again_in_another_order(lab, kind):
    first, new = totals(1, kind, 0), totals(2, kind, 10_000)
    assert train_totals(lab, kind, first=first).returncode == 0
    done = train_totals(lab, kind, part=mixed(first, new, 0.1))
    assert done.returncode == 2 and "already holds rows" in done.stderr
    done = train_totals(lab, kind, new=new, copy=mixed(new, totals(3, kind, 20_000), 0.75))
    assert done.returncode == 2 and "hold the same rows" in done.stderr
    # The same users come back, and a tenth or a fifth of them with the same outcome.
    assert train_totals(lab, kind, again=totals(4, kind, 0)).returncode == 0


def groups(seed):
    rng = np.random.default_rng(seed)
    group, click = rng.integers(0, 200, 20_000), (rng.random(20_000) < 0.01).astype(int)
    order = np.argsort(group, kind="stable")
    return {"click": click[order], "group": np.char.add("g", group[order].astype(str))}


def test_a_corrected_sorted_night_is_known(lab):
    log = groups(1)
    assert warm(lab, "day.csv", log).returncode == 0
    log["click"][::2000] = 1
    assert "already holds rows" in warm(lab, "corrected.csv", log).stderr


def users(seed, count, rate):
    """One row for each active user, in order."""
    rng = np.random.default_rng(seed)
    active = np.flatnonzero(rng.random(count) < 0.6)
    click = (rng.random(len(active)) < rate).astype(int)
    return {"click": click, "user": np.char.add("u", active.astype(str))}


@pytest.mark.parametrize(
    ("files", "days", "count", "rate", "repeated"),
    [(1, 2, 400_000, 0.0002, 100_000), (8, 3, 120_000, 0.0006, 40_000)],
    ids=["one file", "eight files"],
)
def test_a_row_for_each_user_with_rare_clicks(lab, files, days, count, rate, repeated):
    def save(name, log, files):
        (lab.folder / name).mkdir()
        log = {"y": log["click"], "x": log["user"]}
        part = np.arange(len(log["y"])) * files // len(log["y"])
        for n in range(files):
            write(where(log, part == n), lab.folder / name / f"{n}.csv")
        return name

    for day in range(days):
        night(lab, save(f"day{day}", users(day, count, rate), files))
    log = users(1, count, rate)
    part = save("part", where(log, np.arange(len(log["click"])) < repeated), 1)
    assert "already holds rows" in night(lab, part, code=2)


@pytest.mark.parametrize("standing", [False, True])
def test_only_a_series_that_always_overlaps_gets_a_column_back_by_overlap(lab, standing):
    def has_column(name, *more):
        done = warm(lab, f"{name}.csv", visits(name, referrer=["a", "b", "c"]), *more)
        assert done.returncode == 0, done.stderr
        report = json.loads((lab.folder / "model/report.json").read_text())
        has = "referrer" in report["model"]["job"]["input"]["columns"]
        assert ("stays out" in done.stderr) == (not has and "--ignore" not in more)
        return has

    overlap = ["--accept", "overlap"]
    assert has_column(1)
    assert not has_column(2, "--ignore", "referrer", *overlap * standing)
    assert has_column(3, *overlap) == standing
    assert has_column(4, *overlap) == standing
    assert has_column(5)


@pytest.mark.parametrize("epochs", [1, 2])
def test_a_few_held_out_rows_in_a_large_night(lab, epochs):
    log = visits(1, rows=200_000)
    data = write(log, lab.folder / "day.csv")
    held = write(where(log, np.arange(200_000) % 2500 == 0), lab.folder / "held.csv")
    assert train(lab, data=data, eval=held, epochs=epochs)[:2] == (2, ["held-out-overlap"])


def test_tomorrows_rows_of_the_same_users_may_be_held_out(lab):
    data = write(users(1, 120_000, rate=0.01), lab.folder / "day.csv")
    held = write(users(2, count=20_000, rate=0.01), lab.folder / "held.csv")
    assert train(lab, data=data, eval=held)[:2] == (0, [])
