"""What a notebook needs: `nightjar.train`, the loss curve, trials side by side, and embeddings."""

import os
import pickle
import random
import signal

import numpy as np
import pytest
import test_outputs
import test_serving
from harness import NIGHTJAR, flags, wait_until
from test_serving import CSV, in_process, train, write_log, write_rows

SMALL = {"workers": 2, "servers": 2}


@pytest.fixture
def nightjar(lab, monkeypatch):
    """The package, whose commands run as the lab's do."""
    monkeypatch.chdir(lab.folder)
    for name in set(os.environ) - set(lab.env):
        monkeypatch.delenv(name)
    for name, value in lab.env.items():
        monkeypatch.setenv(name, value)
    return test_serving.nightjar


@in_process
def test_train_takes_options_as_keywords_and_gives_the_report(lab, nightjar, capsys):
    rows = write_log(lab.folder / "night", 3000, 1)
    options = CSV | SMALL | {"data": [lab.folder / "night"], "out": "model", "header": True}
    deep = {"model": "deep", "layers": [8, 4], "cross": ["site:ad", "ad:device"], "seed": None}
    report = nightjar.train(**options | deep, no_publish=False, accept=["all"])
    assert (report["version"], report["rows_trained"]) == (1, len(rows))
    assert len(report["model"]["job"]["matrices"]) == 4
    assert {"ad:site", "ad:device"} < set(report["model"]["job"]["input"]["columns"])
    assert report["curve"][-1]["rows"] == len(rows) and capsys.readouterr().err
    assert nightjar.load("model").version == 1

    with pytest.raises(nightjar.TrainingError, match="--no-such-option") as caught:
        nightjar.train(**options, no_such_option=3)
    assert (caught.value.exit_code, caught.value.report) == (2, None)
    write_log(lab.folder / "test", 1000, 2)
    with pytest.raises(nightjar.TrainingError) as caught:
        nightjar.train(**options | {"out": "other"}, eval="test", max_loss=0.01)
    refused = pickle.loads(pickle.dumps(caught.value))
    assert refused.exit_code == 3 and "max-loss" in str(refused.report["refusals"])


def test_the_curve_adds_up_to_each_outputs_loss(lab):
    rows = test_outputs.generate(lab, 1, 30_000)
    job = test_outputs.start(lab, test_outputs.write(lab, "night.csv", rows), accept="all")
    report = job.finish()
    curve = report["curve"]
    ends = [0, *(point["rows"] for point in curve)]
    assert ends == sorted(set(ends)) and ends[-1] == len(rows)
    assert all(point["loss"] == point["outputs"]["click"] for point in curve)
    assert list(curve[-1]["outputs"]) == test_outputs.NAMES
    shown = job.status()["outputs"]
    mean = np.average([point["loss"] for point in curve], weights=np.diff(ends))
    assert mean == pytest.approx(shown[0]["loss"], rel=1e-4)
    for output in shown[1:]:  # A mean lies between the least and the most of its parts.
        losses = [point["outputs"][output["label"]] for point in curve]
        losses = [loss for loss in losses if loss is not None]
        assert 0.999 * min(losses) <= output["loss"] <= 1.001 * max(losses)


def start_trial(lab, counted, *words):
    options = flags(**counted.options(model="lr", out="model", step_rows=15, staleness=0, **SMALL))
    return lab.start(NIGHTJAR, "train", "--no-publish", "--accept", "all", *options, *words)


def interrupt(lab, trial, state):
    def has_rows():
        assert trial.running(), trial.output
        return '"rows_trained":0,' not in (status() or '"rows_trained":0,')

    def status():
        return lab.run("status", "--state", state, "--json", check=False).stdout.replace(" ", "")

    wait_until(has_rows, "the first rows")
    trial.signal(signal.SIGINT)
    assert trial.wait() == 130, trial.output


def test_two_trials_run_side_by_side_and_each_resumes(lab, brake, counted):
    trials = [start_trial(lab, counted, "--l2", l2) for l2 in (1, 2)]

    def folders():
        assert all(trial.running() for trial in trials), [trial.output for trial in trials]
        found = list(lab.folder.glob("model.*state"))
        return found if len(found) == 2 and all(any(f.glob("servers/*")) for f in found) else None

    wait_until(folders, "both trials")
    for trial in trials:
        trial.signal(signal.SIGINT)
        assert trial.wait() == 130, trial.output
    brake.release()
    for trial in [start_trial(lab, counted, "--l2", l2) for l2 in (2, 1)]:
        assert trial.wait() == 0 and "Resuming" in trial.output, trial.output
    assert lab.run("versions", "model").stdout.count("candidate") == 2
    assert not list(lab.folder.glob("*.state"))


def test_a_trial_that_an_earlier_release_left_in_the_usual_folder_resumes(lab, brake, counted):
    interrupt(lab, start_trial(lab, counted, "--state", "model.state"), "model.state")
    brake.release()
    other = start_trial(lab, counted, "--l2", 2)
    assert other.wait() == 0 and "Resuming" not in other.output, other.output
    same = start_trial(lab, counted)
    assert same.wait() == 0 and "Resuming" in same.output, same.output


@in_process
def test_the_embeddings_of_mf_give_its_ratings(lab, nightjar):
    draw = random.Random(1)
    pairs = [(draw.randrange(30), draw.randrange(20)) for _ in range(4000)]
    rows = [{"user": u, "item": i, "rating": 3 + (u + i) % 2 - draw.random()} for u, i in pairs]
    write_rows(lab.folder / "night", rows)
    train(lab, data="night", format="ratings", model="mf", rank=4)
    model = nightjar.load("model")
    users, items = model.embeddings("user", np.arange(30)), model.embeddings("item", ["3", "4"])
    assert (users.shape, items.shape) == ((30, 4), (2, 4))
    three, four = (model.predict({"user": np.arange(30), "item": [item]}) for item in (3, 4))
    biases = three - four - users @ (items[0] - items[1])
    assert np.ptp(biases) < 1e-4 < np.ptp(three - four) / 10


@in_process
@pytest.mark.parametrize("kind", ["deep", "fm"])
def test_embeddings_are_the_stored_rows_of_raw_values(lab, nightjar, kind):
    rows = write_log(lab.folder / "night", 4000, 1)
    write_rows(lab.folder / "night", [row | {"tag": row["tags"][:1]} for row in rows])
    share = ["--share", "tag,tags"] * (kind == "deep")
    train(lab, *share, data="night", model=kind, **CSV)
    model = nightjar.load("model")
    row = {name: [value] for name, value in rows[0].items()} | {"tag": ["a"], "tags": ["b"]}
    encoded = model.encode(row | {"ad": [100_000]})
    matrix, first = (0, 1) if kind == "deep" else (len(model.matrices) - 2, 0)
    features = {
        ("ad", 100_000): encoded.columns[model.columns.index("ad")],
        ("tag", "a"): encoded.columns[model.columns.index("tag")],
        ("tags", "b"): encoded.features,
    }
    for (column, value), keys in features.items():
        stored = model.lookup(matrix, keys)[0, first:]
        vectors = model.embeddings(column, ["unseen", value, str(value)])
        assert stored.any() and (vectors[1:] == stored).all() and (vectors[0] != stored).any()
    if share:
        assert (model.embeddings("tag", ["b"]) == model.embeddings("tags", ["b"])).all()
    with pytest.raises(nightjar.Error, match="no feature 'day', only"):
        model.embeddings("day", ["1"])
    with pytest.raises(nightjar.Error, match="each value must be one item"):
        model.embeddings("tags", [["a", "b"]])
