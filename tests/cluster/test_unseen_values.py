"""A value that training never saw scores as its column's average."""

import json
import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED, flags

if not SANITIZED:
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

ADS = 8


def write_night(lab, name, groups, seed=1, rows=48_000, folders=False):
    """Groups of rows, one after another, whose click rates differ widely. Returns the night's."""
    random = np.random.default_rng(seed)
    rates = []
    for place, group in enumerate(groups):
        ads = random.integers(ADS, size=rows // len(groups))
        clicks = random.random(len(ads)) < (0.04, 0.6, 0.04, 0.12)[place % 4] * (0.5 + ads / 7)
        rates.append(clicks.mean())
        path = lab.folder / name / (f"hour={group}" if folders else "") / f"{place:02}.csv"
        path.parent.mkdir(parents=True, exist_ok=True)
        header, end = ("click,ad\n", "\n") if folders else ("click,ad,batch\n", f",{group}\n")
        lines = (f"{click:d},ad{ad}{end}" for click, ad in zip(clicks, ads, strict=True))
        path.write_text(header + "".join(lines))
    return np.mean(rates)


def train(lab, data, **options):
    shape = {"workers": 2, "servers": 2, "accept": "all"}
    lab.run("train", *flags(data=data, out="model", format="csv", label="click", **shape | options))
    return json.loads((lab.folder / "model/report.json").read_text())


def predict(lab, batch):
    rows = "".join(f"ad{ad},{batch}\n" for ad in range(ADS))
    (lab.folder / "scored.csv").write_text("ad,batch\n" + rows)
    return np.array(lab.run("predict", "model", "--data", "scored.csv").stdout.split(), float)


@pytest.mark.parametrize("options", [{}, {"model": "fm"}, {"matrices": 2}], ids=str)
def test_a_new_batch_scores_as_an_average_one(lab, options):
    for night, init in enumerate([None, "model"]):
        rate = write_night(lab, f"{night}", [f"{name}-{night}" for name in "abcdefgh"], night)
        train(lab, f"{night}", init=init, **options)
        assert predict(lab, "new").mean() == pytest.approx(rate, rel=0.05)
        assert predict(lab, "").mean() == pytest.approx(rate, rel=0.05)
    assert predict(lab, "a-0").mean() < rate / 2 < 2 * rate < predict(lab, "b-0").mean()


@pytest.mark.parametrize("options", [{}, {"l1": 1}, {"level": "latest"}], ids=str)
def test_rows_without_the_hours_folder_score_as_the_average_hour(lab, options):
    write_night(lab, "night", range(8), folders=True)
    train(lab, "night", **options)
    known = np.array(lab.run("predict", "model", "--data", "night").stdout.split(), float)
    assert predict(lab, "").mean() == pytest.approx(known.mean(), rel=0.04)


def test_an_empty_value_is_right_in_a_table_without_a_free_weight(lab):
    write_night(lab, "night", [f"b{batch}" for batch in range(48)])
    report = train(lab, "night", weights=8)
    assert report["table"]["used"] >= 7
    known = np.array(lab.run("predict", "model", "--data", "night").stdout.split(), float)
    assert predict(lab, "").mean() == pytest.approx(known.mean(), rel=0.05)


def test_an_empty_value_that_was_learnt_keeps_its_weight(lab):
    write_night(lab, "1", ["a", "", "c", "d"] * 2)
    train(lab, "1")
    rate = write_night(lab, "2", ["a", "b", "c", "d"] * 2, seed=2)
    train(lab, "2", init="model")
    assert predict(lab, "").mean() > 2 * rate


def test_a_night_too_small_to_measure_keeps_the_averages(lab):
    write_night(lab, "1", "abcd")
    write_night(lab, "2", "abcd", seed=2, rows=40)
    first = train(lab, "1")["model"]["job"]["averages"]
    assert all("weight" in column for column in first["columns"])
    assert train(lab, "2", init="model")["model"]["job"]["averages"] == first


def test_a_partial_night_leaves_the_average_of_the_whole(lab):
    rate = write_night(lab, "1", "abcd" * 2)
    train(lab, "1")
    write_night(lab, "2", "a", seed=2, rows=1000)
    train(lab, "2", init="model")
    known = np.mean([predict(lab, batch) for batch in "abcd"])
    assert predict(lab, "a").mean() < rate / 2
    assert predict(lab, "new").mean() == pytest.approx(known, rel=0.1)
    assert predict(lab, "").mean() == pytest.approx(known, rel=0.1)


def test_a_greater_l1_gives_no_trained_value_the_average(lab):
    write_night(lab, "1", "abcd")
    train(lab, "1")
    write_night(lab, "2", "abcd", seed=2, rows=40)
    columns = train(lab, "2", init="model", l1=5)["model"]["job"]["averages"]["columns"]
    assert not any(column.get("for_new") or column.get("zeros") for column in columns)


def test_columns_that_go_together_may_be_unseen_alone_or_at_once(lab):
    random = np.random.default_rng(1)
    sites = random.integers(20, size=48_000)
    clicks = random.random(len(sites)) < 1 / (1 + np.exp(4.5 - sites / 6))

    def write(name, unseen):
        lines = (
            f"{click:d}" + "," * unseen + f",s{site}" * (4 - unseen) + "\n"
            for click, site in zip(clicks, sites, strict=True)
        )
        (lab.folder / name).write_text("click,id,name,domain,owner\n" + "".join(lines))

    def mean_score(name):
        return np.array(lab.run("predict", "model", "--data", name).stdout.split(), float).mean()

    write("night.csv", 0)
    train(lab, "night.csv")
    for unseen in 1, 2, 4:
        write("scored.csv", unseen)
        assert mean_score("scored.csv") == pytest.approx(mean_score("night.csv"), rel=0.05)


def test_every_scorer_agrees(lab):
    write_night(lab, "night", "abcd")
    write_night(lab, "next", ["a", "new", "", "d"], seed=2, rows=2000)
    report = train(lab, "night", eval="next")
    scores = json.loads(lab.run("eval", "model", "--data", "next", "--json").stdout)
    assert scores == pytest.approx(report["eval"], abs=1e-4)
    if SANITIZED:
        return
    model = nightjar.load(lab.folder / "model")
    for batch in "new", "":
        rows = {"ad": [f"ad{ad}" for ad in range(ADS)], "batch": [batch] * ADS}
        np.testing.assert_allclose(model.predict(rows), predict(lab, batch), atol=1e-6)
