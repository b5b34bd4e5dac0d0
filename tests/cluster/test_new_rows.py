"""New rows are calibrated within 3%, whatever the model, weights, epochs and penalty."""

import os
import signal

import numpy as np
import pytest
from harness import SANITIZED, flags

pytestmark = pytest.mark.skipif(SANITIZED, reason="quality does not depend on the build")

ROWS, NEW_ROWS, COLUMNS = 50_000, 20_000, 16


def write_rows(path, random, clicks, weights):
    """Most of the ids come once or twice, so a model learns its rows by heart."""
    ids = (random.random((len(clicks), COLUMNS)) ** 3 * 300_000).astype(int)
    header = "click,n" + "".join(f",c{column}" for column in range(COLUMNS))
    table = np.column_stack([clicks, weights, ids])
    np.savetxt(path, table, "%d,%d" + ",id%d" * COLUMNS, header=header, comments="")


def write_night(lab, kind):
    """Returns the options that read it, and its click rate."""
    random = np.random.default_rng(1)
    weights = (3 * random.pareto(1.3, ROWS) + 1).astype(int).clip(max=1000)
    clicks = random.binomial(weights, 0.05) if kind == "trials" else random.random(ROWS) < 0.25
    if kind in ("plain", "sampled"):
        weights = np.where(clicks | (kind == "plain"), 1, 10)
    write_rows(lab.folder / "night", random, clicks, weights)
    write_rows(lab.folder / "new", random, clicks[:NEW_ROWS], weights[:NEW_ROWS])
    options = {"data": "night", "format": "csv", "label": "click", "accept": "constant"}
    options[{"plain": "ignore", "trials": "trials"}.get(kind, "weight")] = "n"
    total = clicks.sum() if kind == "trials" else clicks @ weights
    return options | {"level": "night", "workers": 3, "servers": 2}, total / weights.sum()


def mean_score(lab):
    return np.array(lab.run("predict", "model", "--data", "new").stdout.split(), float).mean()


@pytest.mark.parametrize(
    ("kind", "job"),
    [
        ("plain", {"epochs": 6, "l2": 3}),
        ("plain", {"model": "deep"}),
        ("sampled", {"epochs": 6, "l2": 3}),
        ("sampled", {"epochs": 3, "l1": 1, "l2": 10}),
        ("sampled", {"model": "fm", "epochs": 4, "l2": 3}),
        ("sampled", {"model": "deep"}),
        ("sampled", {"model": "deep", "min_count": 2, "l2": 1}),
        ("long-tailed", {"l1": 1}),
        ("long-tailed", {"epochs": 4, "l1": 0.5}),
        ("long-tailed", {"epochs": 6, "l2": 3}),
        ("long-tailed", {"model": "deep"}),
        ("trials", {"epochs": 6, "l2": 3}),
        ("trials", {"model": "deep"}),
    ],
    ids=lambda value: (
        value if isinstance(value, str) else "-".join(f"{k}={v}" for k, v in value.items())
    ),
)
def test_new_rows_get_the_nights_click_rate(lab, kind, job):
    options, rate = write_night(lab, kind)
    lab.run("train", *flags(out="model", **options, **job))
    assert mean_score(lab) == pytest.approx(rate, rel=0.03)


@pytest.mark.usefixtures("brake")
def test_a_deep_job_that_loses_workers_and_a_server_trains_each_row_once_and_keeps_its_level(lab):
    options, rate = write_night(lab, "sampled")
    job = lab.train(model="deep", layers="32,16", step_rows=16, span_steps=4, **options)
    status = job.wait_for_rows(5000)
    for process in *status["tasks"], status["servers"][0]:
        os.kill(process["pid"], signal.SIGKILL)
    assert job.finish()["rows_trained"] == ROWS
    assert mean_score(lab) == pytest.approx(rate, rel=0.03)
