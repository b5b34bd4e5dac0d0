"""Crosses and --model fm, from training through every way of scoring."""

import csv
import json
import math
import os
import random
import re
import signal
import subprocess
import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED, flags

if not SANITIZED:  # An ordinary interpreter cannot load a sanitized module.
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

CSV = {"format": "csv", "label": "click", "list": "tags:;"}
BLIND = 0.68  # Without interactions, the labels below are coin tosses.


def night(path, count, seed, first_site=0, date="a"):
    """Clicks follow site x ad, site x price, and tags x ad. No column says anything alone."""
    draw = random.Random(seed)
    rows = []
    for number in range(count):
        site, ad, price = first_site + draw.randrange(10), draw.randrange(8), draw.choice([1.5, 9])
        tags = draw.sample(range(6), draw.randrange(3))
        margin = (-1) ** (site + ad) + (-1) ** (site // 2 + (price > 2))
        margin += sum((-1) ** (tag + ad // 4) for tag in tags)
        rows.append(
            {
                "click": int(draw.random() < 1 / (1 + math.exp(-margin))),
                "site": f"s{site}",
                "ad": f"a{ad}",
                "price": price,
                "tags": ";".join(f"t{tag}" for tag in tags),
                "date": date,
                "request": f"r{seed}-{number}",
            }
        )
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)
    return rows


def train(lab, *words, **options):
    lab.run("train", *words, *flags(**CSV | {"out": "model"} | options))
    return json.loads((lab.folder / options.get("out", "model") / "report.json").read_text())


def check_all_scorers_agree(lab, report, rows):
    scores = json.loads(lab.run("eval", "model", "--data", "test", "--json").stdout)
    assert math.isclose(scores["logloss"], report["eval"]["logloss"], rel_tol=1e-5)
    printed = np.array(lab.run("predict", "model", "--data", "test").stdout.split(), dtype=float)
    if SANITIZED:
        return
    model = nightjar.load(lab.folder / "model")
    values = model.predict({name: [row[name] for row in rows] for name in model.columns})
    assert np.allclose(values, printed, atol=1e-5)


def crosses_of(report):
    return [name for name in report["model"]["job"]["input"]["columns"] if ":" in name]


def test_crosses_are_learnt_scored_alike_and_kept(lab):
    night(lab.folder / "monday", 20_000, 1)
    night(lab.folder / "tuesday", 20_000, 2)
    night(lab.folder / "wednesday", 20_000, 3)
    rows = night(lab.folder / "test", 4000, 9)
    words = ["--cross", "site:ad", "--cross", "AD:site", "--cross", "price:site"]
    table = lab.run("inspect", *words, *flags(**CSV, data="monday")).stdout
    assert re.findall(r"(\S+) +cross$", table, re.M) == ["ad:site", "price:site"]
    first = train(lab, *words, data="monday", eval="test", matrices=3)
    assert first["eval"]["logloss"] < 0.6

    words = ["--cross", "tags:ad", "--cross", "tags:tags:date"]
    second = train(lab, *words, data="tuesday", eval="test", init="model")
    assert crosses_of(second) == ["ad:site", "price:site", "ad:tags", "date:tags:tags"]
    assert second["eval"]["logloss"] < first["eval"]["logloss"] - 0.04
    check_all_scorers_agree(lab, second, rows)

    third = train(lab, data="wednesday", eval="test", init="model", cross="none", accept="worse")
    assert crosses_of(third) == []
    assert third["eval"]["logloss"] > BLIND


@pytest.mark.parametrize(
    ("cross", "reason"),
    [
        ("site", "two or more columns"),
        ("site:nowhere", "'nowhere' is not among the features"),
        ("site:click", "'click' is not among the features"),
        ("site:site", "only a list"),
    ],
)
def test_bad_crosses_are_refused(lab, cross, reason):
    night(lab.folder / "monday", 100, 1)
    done = lab.run("train", *flags(**CSV, data="monday", out="model", cross=cross), check=False)
    assert done.returncode != 0
    assert reason in done.stderr


def factor_keys(lab):
    return {key for matrix, key, *_ in lab.dump() if matrix == "2"}


def test_fm_finds_interactions_and_goes_on_from_night_to_night(lab):
    for seed, day in enumerate(["monday", "tuesday"]):
        night(lab.folder / day, 30_000, seed, date=day)
    rows = night(lab.folder / "test", 4000, 9, date="another")
    linear = train(lab, data="monday", eval="test", matrices=2, weights=100_000, expire_after=1)
    assert linear["eval"]["logloss"] > BLIND

    fm = {"model": "fm", "init": "model", "accept": "unseen"}
    first = train(lab, **fm, data="tuesday", eval="test", rank=12, matrices=2, weights=200_000)
    assert first["eval"]["logloss"] < 0.53
    check_all_scorers_agree(lab, first, rows)
    # Each request is seen once, and gets no factors.
    before = factor_keys(lab)
    assert 26 <= len(before) < 40

    # Other sites take over, and the factors of the first ten expire.
    for seed in (3, 4):
        night(lab.folder / f"2099-01-0{seed}", 30_000, seed, first_site=10)
        last = train(lab, **fm, data=f"2099-01-0{seed}", servers=seed)
    assert last["model"]["job"]["matrices"][2]["width"] == 12
    assert 10 <= len(before - factor_keys(lab)) <= 11
    night(lab.folder / "test", 4000, 9, first_site=10)
    assert json.loads(lab.run("eval", "model", "--data", "test", "--json").stdout)["logloss"] < 0.53


@pytest.mark.skipif(SANITIZED, reason="quality does not depend on the build")
def test_fm_seldom_misses_an_interaction_at_the_greatest_delay(lab):
    night(lab.folder / "monday", 30_000, 1)
    night(lab.folder / "test", 4000, 9)
    files = {"data": lab.folder / "monday", "eval": lab.folder / "test", "format": "csv"}
    words = [BUILD / "tests/reference/replay", *flags(**files, label="click", model="fm", rank=12)]
    runs = [subprocess.check_output(words + flags(workers=1, seed=seed)) for seed in range(1, 21)]
    assert sum(json.loads(run)["eval"]["logloss"] > 0.53 for run in runs) <= 4


def test_a_series_that_began_small_ends_with_the_settings_of_a_large_one(lab):
    def settings(model):
        matrices = json.loads((lab.folder / model / "report.json").read_text())["model"]["job"]
        return [
            own[name] for own in matrices["matrices"][-2:] for name in ("beta", "learning_rate")
        ]

    options = CSV | {"model": "fm", "ignore": "request", "accept": "all"}
    seen = []
    for day, rows in enumerate([2000, 2000, 130_000]):
        night(lab.folder / f"night{day}", rows, day)
        lab.run("train", *flags(**options, data=f"night{day}", init="model", out="model"))
        seen.append(settings("model"))
    assert seen[0] == pytest.approx(seen[1], rel=0.1) and seen[0][0] < 0.2
    assert seen[2] == pytest.approx([3, 0.1, 10, 0.06], rel=1e-4)


@pytest.mark.skipif(SANITIZED, reason="it needs many rows to leave time for the faults")
def test_fm_survives_a_killed_worker_and_server(lab, brake):
    night(lab.folder / "monday", 30_000, 1)
    night(lab.folder / "test", 4000, 9)
    files = {"data": lab.folder / "monday", "eval": lab.folder / "test", "ignore": "request"}
    job = lab.train(**CSV, **files, model="fm", workers=3, epochs=10, step_rows=16)
    status = job.wait_for_progress()
    os.kill(status["tasks"][0]["pid"], signal.SIGKILL)
    os.kill(status["servers"][1]["pid"], signal.SIGKILL)
    report = job.finish()
    assert report["attempts_replaced"] >= 1
    assert report["rows"] == 30_000
    assert report["eval"]["logloss"] < 0.53


@pytest.mark.skipif(SANITIZED, reason="quality does not depend on the build")
@pytest.mark.parametrize(("interactions", "rival", "margin"), [(1, "fm", 1.005), (0, "lr", 1.003)])
def test_fm_matches_sequential_training(lab, interactions, rival, margin):
    sizes = {"rows": 400_000, "test_rows": 100_000, "interactions": interactions}
    lab.run("generate", "clicks", *flags(out="logs", **sizes))
    logs = lab.folder / "logs"
    files = {"data": logs / "train", "eval": logs / "test", "format": "criteo"}
    words = flags(**files, model=rival, rates=0.1, betas=10)
    best = json.loads(subprocess.check_output([BUILD / "tests/reference/sequential", *words]))
    scores = lab.train(**files, model="fm", workers=4, servers=2).finish()["eval"]
    assert scores["logloss"] < margin * best["logloss"]
