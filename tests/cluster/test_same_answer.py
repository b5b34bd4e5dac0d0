"""The same impressions get the same verdict and the same level, however they are written down.

Each test varies one thing that carries no information: the rows' weights, the order of the labels,
or the order of the rows. All rows come from one planted model, so the true means are known.
"""

import itertools

import numpy as np
import pytest
import test_torch
from test_torch import python_path

__all__ = ["python_path"]
SITE = np.random.default_rng(0).normal(0, 0.6, 30)
LABELS = {"click": "click", "sale": "sale", "value": "value:loss=gamma"}
NEEDS_TORCH = test_torch.pytestmark
MODULE_CODE = """
import sys
import nightjar.torch as nt
from torch import nn

class Ranker(nn.Module):
    def __init__(self, outputs=1):
        super().__init__()
        self.ids = nt.Embedding(["site", "user"], 8)
        layers = nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, outputs)
        self.network = nn.Sequential(nn.Flatten(), *layers)

    def forward(self, batch):
        return self.network(self.ids(batch)) + batch.base_odds

if sys.argv[1:]:
    print(nt.load("model", Ranker).predict(sys.argv[1]).reshape(20_000, -1).tolist())
else:
    nt.train(Ranker)
"""


def impressions(seed, rows, odds=-2.5):
    """Returns the columns, and each label's true mean."""
    rng = np.random.default_rng(seed)
    site = rng.integers(0, len(SITE), rows)
    means = {
        "click": 1 / (1 + np.exp(-odds - SITE[site])),
        "sale": 1 / (1 + np.exp(-odds + SITE[site])),
        "value": 20 * np.exp(SITE[site]),
    }
    log = {
        "site": np.char.add("s", site.astype(str)),
        "user": np.char.add("u", rng.integers(0, 10**6, rows).astype(str)),
        "click": (rng.random(rows) < means["click"]).astype(int),
        "sale": (rng.random(rows) < means["sale"]).astype(int),
        "value": rng.gamma(4, means["value"] / 4).round(2),
    }
    return log, {label: mean.mean() for label, mean in means.items()}


def only(log, rows):
    return {name: values[rows] for name, values in log.items()}


def write(lab, name, log, labels):
    names = [name for name in log if name in labels or name not in LABELS]
    path = lab.folder / name
    path.parent.mkdir(exist_ok=True)
    rows = zip(*(map(str, log[name].tolist()) for name in names), strict=True)
    path.write_text("\n".join(map(",".join, [names, *rows])) + "\n")
    return name


def train(lab, data, model, labels, *more):
    words = ["--data", data, "--format", "csv", "--workers", 1, "--servers", 2, "--out", "model"]
    words += [f"--label={LABELS[label]}" for label in labels]
    if model != "module":
        return lab.run("train", "--model", model, *words, *more, check=False)
    (lab.folder / "ranker.py").write_text(MODULE_CODE)
    (lab.folder / "job.toml").write_text("")
    program = f"--param=outputs={len(labels)}", "--", test_torch.PYTHON, "ranker.py"
    return lab.run("run", "job.toml", *words, *more, *program, check=False)


def expect_levels(lab, labels, allowed, odds=-2.5):
    log, means = impressions(99, 20_000, odds)
    asked = write(lab, "asked.csv", log, [])
    if (lab.folder / "ranker.py").exists():
        scores = test_torch.python(lab, "ranker.py", asked)
    else:
        lines = lab.run("predict", "model", "--data", asked).stdout.splitlines()
        scores = [line.split() for line in lines]
    predicted = np.array(scores, float).mean(axis=0)
    ratios = predicted / [means[label] for label in labels]
    print("predicted over true:", ratios)
    assert ratios == pytest.approx(np.ones(len(labels)), abs=allowed)


def expect_refusal(done, reason):
    assert done.returncode in (2, 3) and reason in done.stderr, done.stderr


# The unit of the weights, and for each night the unclicked rows of which it keeps one.
WEIGHTS = {
    "ones": (1, [1, 1, 1]),
    "hundreds": (100, [1, 1, 1]),
    "thousandths": (0.001, [1, 1, 1]),
    "thinned": (1, [300] * 3),
    "thinned-anew": (100, [100, 20, 100]),
}


@pytest.mark.parametrize(
    "weights, model",
    [
        *itertools.product(WEIGHTS, ["lr", "deep"]),
        pytest.param("hundreds", "module", marks=NEEDS_TORCH),
        pytest.param("thinned-anew", "module", marks=NEEDS_TORCH),
    ],
)
def test_weights_change_neither_the_verdict_nor_the_level(lab, weights, model):
    """The last night has lost half its clicks."""
    unit, kept = WEIGHTS[weights]
    odds = -2.5 if kept[0] == 1 else -6

    def night(seed, one_in, loses_clicks=False):
        # Drawing at higher odds gives the rows that thinning a far larger night would leave.
        rows = 60_000 if one_in == 1 else round(3000 + 1_000_000 / one_in)
        log, _ = impressions(seed, rows, odds + np.log(one_in) - np.log(2) * loses_clicks)
        log["n"] = unit * np.where(log["click"], 1, one_in)
        data = write(lab, f"{seed}.csv", log, ["click"])
        return train(lab, data, model, ["click"], "--weight=n", "--init=model", "--accept=volume")

    for seed, one_in in enumerate(kept):
        done = night(seed, one_in)
        assert done.returncode == 0, done.stderr
        expect_levels(lab, ["click"], 0.2 if kept[0] > 1 else 0.1, odds)
    expect_refusal(night(9, kept[-1], loses_clicks=True), "click-rate")


ORDERS = pytest.mark.parametrize(
    "labels",
    [["sale", "click", "value"], ["click", "value", "sale"], ["value", "sale", "click"]],
    ids="-".join,
)


@ORDERS
@pytest.mark.parametrize("model", ["deep", pytest.param("module", marks=NEEDS_TORCH)])
def test_every_label_is_judged_wherever_it_stands(lab, model, labels):
    def night(log, *more):
        return train(lab, write(lab, "night.csv", log, labels), model, labels, *more)

    held_out = "--eval=" + write(lab, "held-out.csv", impressions(50, 20_000)[0], labels)
    done = night(impressions(1, 40_000)[0], held_out)
    assert done.returncode == 0, done.stderr
    expect_levels(lab, labels, 0.1)

    log, _ = impressions(2, 40_000)
    every_other = np.arange(40_000) % 2
    expect_refusal(night(log | {"sale": log["sale"] * every_other}, "--init=model"), "click-rate")
    halved = log | {"value": log["value"] / 2.5}
    expect_refusal(night(halved, "--init=model"), "click-rate")
    unknown = log | {"sale": np.where(np.arange(40_000) % 3, log["sale"], -1)}
    expect_refusal(night(unknown, "--init=model"), "side by side")
    # A module always reads its columns, so its sites are put on the wrong rows instead.
    if model == "module":
        done = night(log | {"site": np.roll(log["site"], 1)}, held_out, "--accept=slices")
    else:
        done = night(log, held_out, "--no-worse", "--ignore=site")
    expect_refusal(done, "worse: ")
    reasons = done.stderr.rpartition("worse: ")[2]
    assert reasons.count("and the previous model's is") == len(labels), done.stderr


@ORDERS
@pytest.mark.parametrize("by", ["sale", "value"])
def test_rows_sorted_by_any_label_are_mixed(lab, labels, by):
    log, _ = impressions(3, 250_000)
    data = write(lab, "night.csv", only(log, np.argsort(log[by], kind="stable")), labels)
    done = train(lab, data, "deep", labels)
    assert done.returncode == 0, done.stderr
    expect_levels(lab, labels, 0.1)


HAS_NO_LEVEL = pytest.mark.xfail(
    strict=True, reason="a module without --event-time is not calibrated: see docs/known-issues.md"
)
LATE_ROWS = {
    "clicks": lambda log, draw: (log["click"] == 1) & (draw < 0.25),
    "non-clicks": lambda log, draw: (log["click"] == 0) & (draw < 0.08),
    "sales": lambda log, draw: (log["sale"] == 1) & (draw < 0.25),
    "large-amounts": lambda log, draw: log["value"] > np.quantile(log["value"], 0.97),
}


@pytest.mark.parametrize(
    "model, labels, late",
    [
        *(
            (model, ["click"], late)
            for model in ("lr", "deep")
            for late in ("clicks", "non-clicks")
        ),
        ("deep", ["value"], "large-amounts"),
        pytest.param("module", ["click"], "clicks", marks=[NEEDS_TORCH, HAS_NO_LEVEL]),
        ("deep", ["click", "sale", "value"], "sales"),
        ("deep", ["click", "sale", "value"], "large-amounts"),
    ],
    ids=lambda part: part if isinstance(part, str) else "+".join(part),
)
def test_a_last_file_that_was_chosen_by_its_labels_does_not_set_the_level(lab, model, labels, late):
    log, _ = impressions(4, 300_000)
    is_late = LATE_ROWS[late](log, np.random.default_rng(5).random(300_000))
    write(lab, "night/part-0.csv", only(log, ~is_late), labels)
    write(lab, "night/part-1.csv", only(log, is_late), labels)
    done = train(lab, "night", model, labels)
    assert done.returncode == 0, done.stderr
    expect_levels(lab, labels, 0.1)
