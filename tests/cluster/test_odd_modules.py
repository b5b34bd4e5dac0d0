"""A module does what it does in plain PyTorch, and what is served is what was judged."""

import json
import math
import os
import signal

import numpy as np
import pytest
from harness import ROOT
from test_released import extract
from test_torch import PYTHON, log_losses, pytestmark, python, python_path  # noqa: F401

ODD = ROOT / "tests/cluster/odd_modules.py"
BATCHES = "Norms.layers.3.num_batches_tracked"


def write_night(path, count, seed, mean=100, sites=10):
    rng = np.random.default_rng(seed)
    site, price = rng.integers(sites, size=count), rng.normal(mean, 10, count)
    clicks = rng.random(count) < 1 / (1 + np.exp(2 - 0.3 * (site % 10) - (price - mean) / 10))
    lines = (f"{c:d},s{s},{p:.4f}\n" for c, s, p in zip(clicks.tolist(), site, price, strict=True))
    path.write_text("click,site,price\n" + "".join(lines))
    return clicks


def start(lab, program=ODD, **options):
    (lab.folder / "job.toml").write_text('format = "csv"\nlabel = "click"\n')
    job = lab.train("job.toml", "--", PYTHON, program, command="run", **options)
    job.out = lab.folder / "model"  # A released job names it by /proc/self/cwd.
    return job


def test_a_step_has_the_outputs_and_gradients_of_plain_pytorch(lab):
    write_night(lab.folder / "night", 500, 1)
    (lab.folder / "compare").touch()
    start(lab, data="night", workers=1, accept="all").finish()
    assert json.loads((lab.folder / "first-step").read_text()) == []


def test_a_scorer_has_the_reported_loss_after_kills_and_a_warm_start(lab):
    def check_served(report, mean, earlier_batches=0):
        served = python(lab, ODD, "model", "test")
        loss = log_losses(clicks, served["scores"])
        assert math.isclose(loss, report["eval"]["logloss"], rel_tol=1e-5)
        assert served["Views.frozen"] == served["Views.odd"]
        assert served["Norms.resting.running_var"] == [1]
        # Without momentum, the batches of all nights count alike.
        overall = mean + (100 - mean) * earlier_batches / served[BATCHES]
        for layer in range(6):
            own = overall if layer == 3 else mean
            assert abs(served[f"Norms.layers.{layer}.running_mean"][0] - own) < 1.5, layer
            assert abs(served[f"Norms.layers.{layer}.running_var"][0] - 100) < 20, layer
        return served

    clicks = write_night(lab.folder / "test", 10_000, 0, mean=103, sites=11)
    write_night(lab.folder / "2024-01-01", 60_000, 1)
    write_night(lab.folder / "2024-01-02", 60_000, 2, mean=104, sites=11)
    nightly = {"eval": "test", "init": "model", "workers": 2, "step_rows": 128, "accept": "all"}
    (lab.folder / "hold").touch()
    job = start(lab, data="2024-01-01", **nightly)
    status = job.wait_for_progress()
    for role in [status["tasks"][0], status["servers"][0]]:
        os.kill(role["pid"], signal.SIGKILL)
    (lab.folder / "hold").unlink()
    first = job.finish()
    before = check_served(first, 100)

    # Under another seed, the constructor draws other constants, which is no change of the module.
    second = start(
        lab, data="2024-01-02", servers=4, seed=9, param="freeze=true", **nightly
    ).finish()
    assert check_served(second, 104, before[BATCHES])["vectors"] == before["vectors"]
    assert second["ids"] == first["ids"] == 10
    previous = second["gate"]["comparison"]["plain"]["previous_loss"]
    assert math.isclose(previous, first["eval"]["logloss"], rel_tol=1e-4)


AUTOCAST = """
import sys, torch, nightjar._core, nightjar.torch as nt

class Both(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.raw = nt.Embedding("price", 1), nt.Numbers("price")
        self.norm = torch.nn.BatchNorm1d(1)
        self.both = torch.nn.Bilinear(1, 1, 1)

    def forward(self, batch):
        assert torch.is_autocast_enabled("cpu") == self.training
        assert self.table(batch).dtype == torch.float32
        return self.both(self.table(batch, "price"), self.norm(self.raw(batch)))

if len(sys.argv) == 1:
    nightjar._core.has_fast_bfloat16 = lambda: True
    nt.train(Both, bfloat16=True)
else:
    with torch.inference_mode():
        scorer, rows = nt.load("model", Both), {"price": ["100.25", "100.5"]}
    print([scorer.apply(part, rows).ravel().tolist() for part in [*scorer.module.children()][:2]])
"""


def test_embeddings_are_float32_under_autocast_and_a_category_can_be_a_number(lab):
    write_night(lab.folder / "night", 500, 1)
    (lab.folder / "both.py").write_text(AUTOCAST)
    start(lab, "both.py", data="night", workers=1, categorical="price", accept="all").finish()
    vectors, numbers = python(lab, "both.py", "score")
    assert vectors[0] != vectors[1] and numbers == [100.25, 100.5]


STATEFUL = """
import os, time, torch, nightjar.torch as nt

class Tally:
    def __init__(self):
        self.calls = [0]

class Stateful(torch.nn.Module):
    def __init__(self, uses: str):
        super().__init__()
        self.site, self.uses = nt.Embedding("site", 1), uses
        self.began, self.tally = time.time(), Tally()
        self.salt = int("NIGHTJAR_DESCRIBE" in os.environ)
        MADE.append(self)

    def forward(self, batch):
        self.tally.calls[0] += self.training
        self.penalty = self.site(batch).square().mean()
        shifts = {"salt": self.salt, "tally": self.tally.calls[0]}
        return self.site(batch, "site") + shifts.get(self.uses, 0)

MADE, LOSSES = [], []

def loss(outputs, labels):
    (module,) = MADE
    LOSSES.append(len(labels))
    assert module.training and module.tally.calls == [len(LOSSES)]
    return (outputs.sigmoid() - labels).square() + module.penalty

nt.train(Stateful, loss=loss)
"""


@pytest.mark.parametrize("uses", ["nothing", "salt", "tally"])
def test_state_that_is_not_kept_is_refused_only_if_scores_use_it(lab, uses):
    write_night(lab.folder / "night", 500, 1)
    (lab.folder / "stateful.py").write_text(STATEFUL)
    options = {"workers": 1, "step_rows": 25, "accept": "all", "param": f"uses={uses}"}
    process = start(lab, "stateful.py", data="night", **options).process
    assert process.wait() == (uses != "nothing"), process.output
    assert (f"'{uses}'" in process.output) == (uses != "nothing")


PARAMS = """
from __future__ import annotations
import enum, json, sys, nightjar
from pathlib import Path
from typing import Annotated, Literal, Optional
from nightjar.torch._params import arguments

Mode = enum.Enum("Mode", {"SUM": "sum"})

class Base:
    def __init__(self, inherited: bool = True): ...

class Module(Base):
    def __init__(
        self, flag: None | bool, optional: Optional[int], literal: Literal[True, "auto"],
        number: float | int, noted: Annotated[float, ""], text: str, path: Path, mode: Mode,
        sizes: list[int], bare, unset=None, default=1.5, **options
    ): ...

def convert(name, text):
    try:
        return repr(arguments(Module, {name: text})[name])
    except nightjar.Error as error:
        assert name in str(error)

print(json.dumps({param: convert(*param.split("=")) for param in sys.argv[1:]}))
"""


def test_a_param_has_its_declared_type_or_is_refused(lab):
    expected = {
        "inherited=false": "False",
        "flag=False": "False",
        "optional=3": "3",
        "literal=true": "True",
        "literal=auto": "'auto'",
        "number=2": "2",
        "number=2.5": "2.5",
        "noted=1": "1.0",
        "text=false": "'false'",
        "path=7": "PosixPath('7')",
        "mode=sum": "<Mode.SUM: 'sum'>",
        "bare=relu": "'relu'",
        "default=2": "2.0",
    }
    refused = ["flag=no", "literal=false", "sizes=64,32", "bare=0", "unset=false", "other=true"]
    expected |= dict.fromkeys(refused)
    assert python(lab, "-c", PARAMS, *expected) == expected


def test_a_released_module_scores_resumes_and_starts_the_next_night(lab):
    extract(lab, "0.4.0-module", "module")
    options = json.loads((lab.folder / "case.json").read_text())
    released = json.loads((lab.folder / "served.json").read_text())
    served = python(lab, "old.py", "score")
    assert served.keys() == released.keys()
    for name, values in released.items():
        assert np.allclose(served[name], values, rtol=1e-5, atol=1e-6), name

    job = start(lab, "old.py", **options)
    second = job.finish()
    assert "Resuming" in job.process.output and second["rows_trained"] == 3000

    # So few steps leave most of the statistics as the parent had them.
    write_night(lab.folder / "third", 100, 3)
    options |= {"data": "third", "servers": 4, "param": "doubles=true"}  # As its "false" was.
    third = start(lab, "old.py", **options).finish()
    previous = third["gate"]["comparison"]["plain"]["previous_loss"]
    assert previous == pytest.approx(second["eval"]["logloss"], rel=1e-4)
    served = python(lab, "old.py", "score")
    assert served["norm.running_mean"][0] == pytest.approx(100, abs=2)
    assert served["norm.running_var"][0] == pytest.approx(100, abs=25)
    assert served["unused.running_var"] == [1] and served["drawn"] == released["drawn"]
