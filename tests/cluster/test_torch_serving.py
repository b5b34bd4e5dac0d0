"""A PyTorch module gets what `serve` and `eval` give the built-in models."""

import csv
import signal

import numpy as np
import pytest
from harness import NIGHTJAR, ROOT, wait_until
from test_comparing import mean_auc_within
from test_serve import Service, tensor
from test_torch import PYTHON, log_losses, pytestmark, python, python_path, write_night

__all__ = ["python_path", "pytestmark"]
MODULES = ROOT / "tests/cluster/served_modules.py"
COLUMNS = ["item", "history", "price"]


def train(lab, module, night):
    write_night(lab.folder / "night", 3000, night)
    (lab.folder / "job.toml").write_text("format = 'csv'\nlabel = 'click'\nlist = 'history:|'\n")
    program = "--", PYTHON, MODULES, module, "train"
    options = {"data": "night", "accept": "all", "workers": 1, "servers": 2, "seed": night}
    lab.train("job.toml", *program, command="run", **options).finish()


def write_test(lab):
    labels, _ = write_night(lab.folder / "test", 1500, 9)
    with (lab.folder / "test").open() as file:
        return labels, list(csv.DictReader(file))


def test_a_module_is_served_and_followed_through_its_versions(lab):
    _, rows = write_test(lab)
    inputs = [tensor(name, [row[name] for row in rows]) for name in COLUMNS]
    train(lab, "Ranker", 1)
    expected = {1: python(lab, MODULES, "Ranker", "score")}
    service = Service(lab.start(PYTHON, MODULES, "Ranker", "serve"))

    def ask():
        """Checks the scores of whichever version answers, and returns that."""
        status, reply = service.call(f"{service.path}/infer", {"inputs": inputs})
        assert status == 200, reply
        assert [output["name"] for output in reply["outputs"]] == ["prediction", "bought"]
        version = int(reply["model_version"])
        scores = np.array([output["data"] for output in reply["outputs"]]).T
        np.testing.assert_allclose(scores, expected[version], atol=1e-6)
        return version

    assert ask() == 1
    assert [each["name"] for each in service.call(service.path)[1]["inputs"]] == COLUMNS
    failing = {"inputs": [*inputs[:2], tensor("price", [-1.0], "FP64")]}
    status, reply = service.call(f"{service.path}/infer", failing)
    assert status == 500 and "ValueError: a price is negative" in reply["error"]

    train(lab, "Ranker", 2)
    expected[2] = python(lab, MODULES, "Ranker", "score")
    assert not np.allclose(expected[1], expected[2], atol=1e-3)
    wait_until(lambda: ask() == 2, "the second version")

    # The library takes up a rollback too, and every call gets one whole version.
    followed = python(lab, MODULES, "Ranker", "follow", NIGHTJAR)
    assert followed["version"] == 1 and "without poll_seconds" in followed["error"]
    np.testing.assert_allclose(followed["answers"], [expected[2], expected[1]], atol=1e-6)
    wait_until(lambda: ask() == 1, "the rollback")

    train(lab, "Shifted", 3)
    wait_until(lambda: "does not compute what version 3" in service.process.output, "the refusal")
    assert ask() == 1 and service.metrics()["behind"] == 1
    service.process.signal(signal.SIGTERM)
    assert service.process.wait() == 0, service.process.output


def test_a_module_with_a_global_layer_keeps_its_version(lab):
    write_test(lab)
    train(lab, "Ranker", 1)
    train(lab, "Ranker", 2)
    followed = python(lab, MODULES, "WithGlobal", "follow", NIGHTJAR)
    assert followed["version"] == 2 and len(followed["answers"]) == 1
    assert "'out.0.bias' is the same object for each version" in followed["error"]


@pytest.mark.parametrize("module", ["Forking", "ForkingByPreexec", "ForkingInC"])
def test_a_module_whose_constructor_forks_takes_up_a_version(lab, module):
    write_test(lab)
    train(lab, "Ranker", 1)
    train(lab, "Ranker", 2)
    followed = python(lab, MODULES, module, "follow", NIGHTJAR)
    assert followed["version"] == 1 and "without poll_seconds" in followed["error"]


def test_a_module_is_evaluated_by_slice_and_takes_a_shared_row(lab):
    labels, rows = write_test(lab)
    train(lab, "Ranker", 1)
    chances = np.array(python(lab, MODULES, "Ranker", "score"))
    used = python(lab, MODULES, "Ranker", "use")
    assert used["outputs"] == ["click", "bought"]
    assert used["shared"][0] == used["shared"][1] and len(used["shared"][0]) == len(rows)
    items, applied_items, history, applied_history = used["embeddings"]
    assert items == applied_items != history == applied_history

    scores = used["eval"]
    assert scores["logloss"] == pytest.approx(log_losses(labels, chances)[0], rel=1e-5)
    auc, _ = mean_auc_within([row["item"] for row in rows], labels[:, 0], chances[:, 0])
    assert scores["group_auc"] == pytest.approx(auc, abs=2e-3)
    (golf,) = (each for each in scores["groups"] if each["value"] == "golf")
    kept = np.array([row["interests"] == "golf" for row in rows])
    assert golf["logloss"] == pytest.approx(log_losses(labels[kept], chances[kept])[0], rel=1e-5)
