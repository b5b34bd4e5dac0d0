"""The gate: bad nights are refused by name, and ordinary ones are not."""

import json
import math
import os
import shutil
import signal

import pytest
from harness import Lab, flags
from nights import FAULTS, Site, filled, write

SITE = Site(seed=1, rows=12_000, rate=0.15)
SHAPE = {"workers": 2, "servers": 2}
CSV = {"format": "csv", "label": "click"}


def train(lab, **options):
    """Returns the exit code, the checks that refused, and the report."""
    options = CSV | SHAPE | {"out": "model"} | options
    done = lab.run("train", "--json", *flags(**options), check=False)
    assert done.stdout, done.stderr
    report = json.loads(done.stdout)
    checks = [refusal["check"] for refusal in report["refusals"]]
    assert all(check in done.stderr for check in checks)
    return done.returncode, checks, report


def night(lab, day, fault=lambda log: log):
    return {
        "data": write(fault(SITE.day(day)), lab.folder / f"day-{day}.csv"),
        "eval": write(SITE.day(day + 1, share=0.5), lab.folder / f"held-out-{day}.csv"),
    }


def current(lab):
    return (lab.folder / "model/report.json").read_text()


@pytest.fixture(scope="session")
def first_model(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("first-night"))
    assert train(lab, **night(lab, 0))[0] == 0
    return lab.folder / "model"


@pytest.fixture
def good(lab, first_model):
    """Puts the first night's model in place, and gives its report."""
    shutil.copytree(first_model, lab.folder / "model")
    return current(lab)


# Shuffled columns need more rows: see test_gate_series.py.
@pytest.mark.parametrize("fault", [name for name in FAULTS if name != "two columns shuffled"])
def test_a_bad_night_is_refused_by_name(lab, good, fault):
    check, spoil = FAULTS[fault]
    options = night(lab, 1, spoil) | {"eval": None, "accept": "slices"}  # Which sees some first.
    code, checks, _ = train(lab, **options, init="model")
    assert check in checks and current(lab) == good
    assert code == 2 or (code == 3 and check in ("click-rate", "no-signal"))


def test_a_week_of_ordinary_nights_passes(lab, good):
    for day in range(1, 8):
        code, _, report = train(lab, **night(lab, day), init="model")
        log = SITE.day(day)
        assert code == 0
        assert (report["rows"], report["clicks"]) == (len(log["click"]), log["click"].sum())
        rate = SITE.day(day + 1, share=0.5)["click"].mean()
        entropy = -rate * math.log(rate) - (1 - rate) * math.log(1 - rate)
        scores = report["eval"]
        assert scores["normalized_entropy"] == pytest.approx(scores["logloss"] / entropy)
        assert 0.8 < scores["normalized_entropy"] < 1


def test_a_refused_night_is_trained_again_once_its_model_is_deleted(lab):
    options = night(lab, 0) | {"max_loss": 0.01}
    assert train(lab, **options)[:2] == (3, ["max-loss"])
    shutil.rmtree(lab.folder / "model")
    assert train(lab, **options)[:2] == (3, ["max-loss"])


def test_accept_passes_only_the_checks_that_it_names(lab, good):
    options = night(lab, 1, FAULTS["a failed join"][1]) | {"init": "model", "eval": None}
    assert train(lab, **options, accept="volume")[:2] == (2, ["empty"])
    code, _, report = train(lab, **options, accept="volume,empty")
    assert code == 0 and [each["check"] for each in report["gate"]["accepted"]] == ["empty"]
    misspelt = lab.train(**CSV, **options, accept="emtpy")
    assert misspelt.process.wait() == 2 and "click-rate" in misspelt.process.output


def test_a_refused_model_is_kept_and_can_be_promoted(lab, good):
    options = night(lab, 1) | {"init": "model", "max_loss": 0.01}
    code, checks, report = train(lab, **options)
    assert (code, checks) == (3, ["max-loss"]) and current(lab) == good
    again = train(lab, **options)
    assert again[0] == 3 and again[2]["version"] == report["version"]
    lab.run("promote", "model")
    assert json.loads(current(lab))["eval"] == report["eval"]


@pytest.mark.parametrize("held_out_share", [0.5, 0.02])  # The second is scored through extracts.
def test_the_previous_model_is_scored_on_the_same_rows(lab, good, held_out_share):
    held_out = write(SITE.day(2, held_out_share), lab.folder / "held-out.csv")
    before = json.loads(lab.run("eval", "model", "--data", held_out, "--json").stdout)
    options = night(lab, 1) | {"eval": held_out, "servers": 3}
    code, _, report = train(lab, **options, init="model")
    comparison = report["gate"]["comparison"]
    assert code == 0 and int(comparison["rows"]) == before["rows"]
    assert comparison["plain"]["previous_loss"] == pytest.approx(before["logloss"], rel=1e-5)
    assert comparison["plain"]["loss"] == pytest.approx(report["eval"]["logloss"], rel=1e-5)
    assert not list(lab.folder.glob("model/parts/*previous"))


def test_a_worse_model_is_refused_by_default(lab, good):
    options = night(lab, 1) | {"eval": write(SITE.day(1, share=0.9), lab.folder / "held-out.csv")}
    code, checks, _ = train(lab, **options, ignore="site,campaign,geo")
    assert (code, checks) == (3, ["worse"]) and current(lab) == good


def test_a_harder_held_out_set_is_not_a_worse_model(lab, good):
    harder = Site(seed=1, rows=12_000, rate=0.19)
    data = write(harder.day(1), lab.folder / "day.csv")
    held_out = write(harder.day(1, share=0.5), lab.folder / "held-out.csv")
    code, _, report = train(lab, data=data, eval=held_out, init="model", no_worse=True)
    assert code == 0 and report["eval"]["logloss"] > json.loads(good)["eval"]["logloss"]


def test_several_epochs_hide_no_shuffled_labels(lab, good):
    warm = {"init": "model", "epochs": 2, "eval": None, "accept": "slices"}
    for day in 1, 2:
        assert train(lab, **night(lab, day) | warm)[0] == 0
    shuffled = night(lab, 3, FAULTS["labels shuffled"][1])
    assert train(lab, **shuffled | warm)[:2] == (3, ["no-signal"])


def test_a_first_night_must_make_plain_sense(lab):
    options = night(lab, 0)
    zeros = write(filled(SITE.day(0), 0, "click"), lab.folder / "zeros.csv")
    assert train(lab, data=zeros)[:2] == (2, ["one-class"])
    assert train(lab, data=options["data"], eval=zeros.name, fresh=True)[0] == 3
    copy = shutil.copy(options["data"], lab.folder / "copy.csv")
    assert train(lab, data=options["data"], eval=copy)[:2] == (2, ["held-out-overlap"])
    # How far a model diverges depends on where its steps end. Single rows in lockstep fix that.
    heavy = write(filled(Site(1, 1200, 0.15).day(0), 1000, "price"), lab.folder / "heavy.csv")
    lockstep = {"workers": 1, "staleness": 0, "step_rows": 1}
    code, checks, _ = train(lab, data=heavy, weight="price", learning_rate=100, **lockstep)
    assert code == 3 and "constant" in checks
    assert not (lab.folder / "model/report.json").exists()


@pytest.mark.parametrize(("damaged", "code"), [(290, 2), (15, 3)])
def test_damaged_held_out_rows_are_no_evidence(lab, damaged, code):
    options = night(lab, 0)
    lines = options["eval"].read_text().splitlines()[:301]
    options["eval"].write_text("\n".join(lines[:-damaged] + ["0,cut"] * damaged) + "\n")
    assert train(lab, **options, max_loss=1)[:2] == (code, ["held-out"])


def test_experiments_may_reuse_a_folder(lab, good, clicks):
    for seed, rows, rate in (2, 30_000, 0.03), (3, 300, 0.3), (1, 2_000, 0.02):
        data = write(Site(seed, rows, rate).day(0), lab.folder / f"experiment-{seed}.csv")
        assert train(lab, data=data)[0] == 0
    assert train(lab, **clicks, label=None)[0] == 0


def test_the_verdict_and_the_clicks_survive_deaths_on_a_cluster(lab, brake, etcd, good):
    for machine in range(3):
        lab.agent(etcd.url, f"machine-{machine}")
    options = night(lab, 1, FAULTS["labels shuffled"][1]) | {"accept": "slices"}
    job = lab.train(**CSV, **options, store=etcd.url, agents=3, init="model", step_rows=2)
    status = job.wait_for_progress()
    for process in status["master"], status["tasks"][0], status["servers"][0]:
        os.kill(process["pid"], signal.SIGKILL)
    brake.release()
    assert job.process.wait() == 3 and "no-signal" in job.process.output
    assert job.status()["master"]["attempt"] > 1 and current(lab) == good
    lab.run("promote", "model")
    assert json.loads(current(lab))["clicks"] == SITE.day(1)["click"].sum()
