"""Versions that wait for a promotion, comparing them, and replaying corrected nights."""

import json
import math
import signal
import time

import numpy as np
import pytest
from harness import NIGHTJAR, flags, wait_until
from nights import Site, write

SITE = Site(seed=5, rows=6000, rate=0.15)
CSV = {"format": "csv", "label": "click", "init": "model", "out": "model"}


def night(lab, day, *words, **options):
    data = write(SITE.day(day), lab.folder / f"day {day}.csv")
    return lab.run("train", *words, *flags(data=data, **(CSV | options)))


def states(lab):
    listed = json.loads(lab.run("versions", "model", "--json").stdout)
    return {entry["version"]: entry["state"] for entry in listed}


def test_a_loop_tunes_compares_and_promotes(lab):
    test = write(SITE.day(1, 0.5), lab.folder / "test.csv")
    night(lab, 0, keep=1)
    before = lab.run("dump", "model").stdout
    for number, rate in enumerate([0.001, 0.1, 0.3], 2):
        report = json.loads(night(lab, 1, "--no-publish", "--json", learning_rate=rate).stdout)
        assert report["version"] == number
    assert lab.run("dump", "model").stdout == before
    assert states(lab) == {1: "current", 2: "candidate", 3: "candidate", 4: "candidate"}
    assert lab.run("rollback", "model", 3, check=False).returncode == 1

    models = ["model", *(f"model/versions/{number}.json" for number in (2, 3, 4))]
    first, *others = json.loads(lab.run("eval", *models, "--data", test, "--json").stdout)
    labels = SITE.day(1, 0.5)["click"]

    def losses(model):
        chances = np.array(lab.run("predict", model, "--data", test).stdout.split(), float)
        return -np.log(np.where(labels, chances, 1 - chances))

    for scores in others:
        gaps = losses(scores["model"]) - losses("model")
        assert scores["difference"] == pytest.approx(gaps.mean(), abs=1e-5)
        assert scores["difference"] == pytest.approx(scores["logloss"] - first["logloss"], abs=1e-5)
        assert scores["standard_error"] == pytest.approx(gaps.std() / math.sqrt(len(gaps)), rel=0.5)

    lab.run("promote", "model", 3)
    assert lab.run("dump", "model").stdout == lab.run("dump", models[2]).stdout
    assert "already" in night(lab, 1).stderr
    night(lab, 2)
    assert states(lab)[5] == "current"


@pytest.mark.parametrize("on_agents", [False, True])
def test_a_replay_counts_the_corrected_day_once(lab, request, on_agents):
    where = {}
    if on_agents:
        where = {"store": request.getfixturevalue("etcd").url, "agents": 2}
        for name in "ab":
            lab.agent(where["store"], name)
    count = {"model": "count", "features": "site,geo", "matrices": 1} | where
    for day in range(4):
        night(lab, day, **count)
    corrected = write(SITE.day(1, 0.8), lab.folder / "day 1.csv")
    lab.run("train", *flags(data=corrected, accept="overlap", **(CSV | count)))
    told = flags(correction=json.loads(lab.run("versions", "model", "--json").stdout)[0]["job"])
    assert " ".join(told) in lab.run("replay", "model", 1, check=False).stderr
    assert "several nights" in lab.run("replay", "model", 2, *told, check=False).stderr
    mistyped = lab.run("replay", "model", 1, *told, "--correction", "x", check=False)
    assert mistyped.returncode == 2 and "names no job" in mistyped.stderr

    (lab.folder / "day 3.csv").rename(lab.folder / "away")
    gone = lab.run("replay", "model", 1, *told, *flags(**where), check=False)
    assert gone.returncode == 2 and "day 3.csv" in gone.stderr and "--fewer-files" in gone.stderr
    assert states(lab)[5] == "current"
    (lab.folder / "away").rename(lab.folder / "day 3.csv")

    assert "in place of version 5" in lab.run("replay", "model", 1, *told, *flags(**where)).stdout
    days = [lab.folder / f"day {day}.csv" for day in range(4)]
    once = flags(**(CSV | count | {"init": None, "out": "once"}))
    lab.run("train", *once, "--data", *days)
    assert sorted(lab.dump("model")) == sorted(lab.dump("once"))
    assert "already" in lab.run("train", *flags(data=corrected, **(CSV | count))).stderr


@pytest.mark.parametrize(
    "series",  # Each night's file, its share of a day's rows, and whether it accepts an overlap.
    [
        pytest.param([("a", 1, False), ("a", 1, True)], id="one path"),
        pytest.param([("a", 1, False), ("b", 1, False), ("a", 1, False)], id="no overlap"),
        pytest.param([("a", 1, False), ("b", 1, False), ("a", 1, True)], id="one return"),
        pytest.param([("a", 1, True), ("b", 1, True), ("a", 1, True)], id="a habit"),
        pytest.param([("a", 1, False), ("b", 1, False), ("a", 0.3, True)], id="a patch"),
        pytest.param(
            [("a", 1, False), ("b", 1, False), ("a", 1, True), ("b", 1, True)], id="in turns"
        ),
    ],
)
def test_a_replay_that_would_lose_a_night_is_refused(lab, series):
    night(lab, 0, model="count")
    for day, (name, share, overlaps) in enumerate(series, 1):
        data = write(SITE.day(day, share), lab.folder / f"{name}.csv")
        accept = "volume,overlap" if overlaps else "volume"
        lab.run("train", *flags(data=data, model="count", accept=accept, **CSV))
    refused = lab.run("replay", "model", 1, check=False)
    assert refused.returncode == 2 and "several nights" in refused.stderr


@pytest.mark.parametrize("dropped", [0, 500])
def test_a_file_that_grew_is_replayed_only_if_it_kept_its_rows(lab, dropped):
    night(lab, 0, model="count")
    for rows in slice(0, -500), slice(dropped, None):
        log = {name: values[rows] for name, values in SITE.day(1).items()}
        data = write(log, lab.folder / "today.csv")
        lab.run("train", *flags(data=data, model="count", accept="overlap", **CSV))
    assert lab.run("replay", "model", 1, check=False).returncode == (2 if dropped else 0)


def test_a_replay_keeps_each_nights_options(lab):
    test = write(SITE.day(3, 0.5), lab.folder / "test.csv")
    night(lab, 0)
    night(lab, 1, eval=test)
    night(lab, 2, eval=test, ignore="referrer")
    write(SITE.day(1, 0.9), lab.folder / "day 1.csv")
    said = lab.run("replay", "model", 1)
    assert "promote" not in said.stdout + said.stderr and "now current" in said.stdout
    columns = json.loads(lab.run("explain", "model", "--data", test, "--json").stdout)["columns"]
    assert {"site", "referrer"} & {entry["column"] for entry in columns} == {"site"}
    assert states(lab) == {1: "earlier", 2: "earlier", 3: "earlier", 4: "candidate", 5: "current"}


def test_a_replays_deadline_is_for_all_its_nights(lab):
    for day in range(6):
        night(lab, day, step_rows=16)
    replay = lab.start(NIGHTJAR, "replay", "model", 1, "--deadline", "5s")
    wait_until(lambda: "Night 1 of 5" in replay.output, "the first night")
    replay.signal(signal.SIGSTOP)
    time.sleep(5)
    replay.signal(signal.SIGCONT)
    assert replay.wait() == 1 and "deadline" in replay.output
    assert states(lab)[6] == "current"


def count_night(lab, day, *words, **options):
    return night(lab, day, *words, model="count", **options)


def test_a_held_night_does_not_lead_to_promoting_a_refusal(lab):
    test = write(SITE.day(5, 0.5), lab.folder / "test.csv")
    night(lab, 0)
    data = write(SITE.day(1), lab.folder / "day 1.csv")
    refused = lab.run("train", *flags(data=data, eval=test, max_loss=0.01, **CSV), check=False)
    assert refused.returncode == 3
    repeat = ["train", *flags(data=lab.folder / "day 0.csv", **CSV)]
    assert lab.run(*repeat, "--no-publish", check=False).returncode == 2
    lab.run(*repeat)


@pytest.mark.parametrize("how", ["held", "candidate"])
def test_a_job_that_publishes_nothing_raises_keep(lab, how):
    count_night(lab, 0, keep=0)
    if how == "held":
        lab.run("train", *flags(data=lab.folder / "day 0.csv", model="count", keep=3, **CSV))
    else:
        count_night(lab, 1, "--no-publish", keep=3)
    count_night(lab, 2)
    assert states(lab)[1] == "earlier"


def test_a_promotion_removes_old_parts_and_spares_its_rivals(lab):
    count_night(lab, 0, keep=0)
    old_parts = set((lab.folder / "model/parts").iterdir())
    for day in 1, 2:
        count_night(lab, day, "--no-publish")
    lab.run("promote", "model", 2)
    assert states(lab) == {2: "current", 3: "candidate"}
    assert not old_parts & set((lab.folder / "model/parts").iterdir())
    lab.run("promote", "model", 3)


@pytest.mark.parametrize("then", ["held", "candidate", "rollback"])
@pytest.mark.parametrize("source", ["report.json", "versions/1.json"])
def test_a_restored_backup_outlives_its_report(lab, source, then):
    report = lab.folder / "model/report.json"
    count_night(lab, 0)
    backup = (lab.folder / "model" / source).read_bytes()
    count_night(lab, 1)
    report.write_bytes(backup)
    if then == "held":
        lab.run("train", *flags(data=lab.folder / "day 0.csv", model="count", **CSV))
    elif then == "candidate":
        count_night(lab, 2, "--no-publish")
    else:
        lab.run("rollback", "model", 1)
    report.unlink()
    lab.run("rollback", "model")
    assert states(lab)[1] == "current"
