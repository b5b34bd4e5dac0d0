"""The tables of `deep` and of PyTorch modules, started by --init-tables or by a `from`."""

import json
import os
import shutil
import signal
import sys

import numpy as np
import pytest
import test_torch
from harness import BUILD, SANITIZED
from other_tools import dumped_rows, needs_other_tools, python

DEEP = {"model": "deep", "format": "csv", "label": "click", "workers": 2}
USERS = 400
HABITS = np.random.default_rng(0).normal(0, 1.5, USERS)


def night(lab, seed, count, users=USERS):
    """Only the first `users` come, and prices follow their number. Returns the file's name."""
    random = np.random.default_rng(seed)
    lines = ["click,user,friend,price,site"]
    for user, friend, site in random.integers([users, users, 5], size=(count, 3)):
        price = 10 + random.random() * users / USERS
        click = random.logistic() < HABITS[user] - 1
        lines.append(f"{click:d},u{user},u{friend},{price:.4f},s{site}")
    (lab.folder / f"{seed}.csv").write_text("\n".join(lines) + "\n")
    return f"{seed}.csv"


def report_of(lab, model):
    return json.loads((lab.folder / model / "report.json").read_text())


def refusal(job):
    assert job.process.wait() != 0, job.process.output
    return job.process.output


def table_of(lab, model, matrix=0):
    return {key: values for own, key, *values in dumped_rows(lab, model) if own == matrix}


def train_lender(lab, **options):
    options = DEEP | {"width": 4, "layers": "16", "servers": 2, "ignore": "site"} | options
    job = lab.train(**options, data=night(lab, 1, 20_000), out="old")
    assert job.process.wait() == 0, job.process.output


def test_a_new_network_keeps_the_embeddings_through_faults(lab, brake):
    train_lender(lab)
    before, old = table_of(lab, "old"), report_of(lab, "old")["model"]["job"]
    options = DEEP | {"layers": "8,8", "servers": 3, "init": "model", "init_tables": "old"}
    data, held_out = night(lab, 2, 20_000, users=100), night(lab, 9, 5000)
    job = lab.train(**options, step_rows=64, data=data, eval=held_out)
    status = job.wait_for_progress()
    shutil.rmtree(lab.folder / "old")  # The job has its own copy.
    lab.kill_with_its_files(status["servers"][0])
    os.kill(job.wait_for_progress(status)["master"]["pid"], signal.SIGKILL)
    report = job.finish()
    assert "'embeddings' is taken, with new columns: 'site'" in job.process.output
    assert report["init_tables"] == {"job": old["id"], "tables": ["embeddings"]}
    assert report["parent"] is None and report["rows_trained"] == 20_000
    assert report["eval"]["auc"] > 0.74  # The 100 users of tonight alone would give 0.65.

    def unchanged_rows():
        after = table_of(lab, "model")
        return sum(after[key] == row for key, row in before.items())

    assert unchanged_rows() >= 2 * (USERS - 100)  # Each is a user and a friend.

    def cuts(job):
        return job["input"]["encodings"][job["input"]["columns"].index("price")]["cuts"]

    assert cuts(report["model"]["job"]) == cuts(old) != []
    job = lab.train(**options, data=night(lab, 3, 20_000, users=100))
    assert "init_tables" not in job.finish() and "--init-tables is not read" in job.process.output
    assert unchanged_rows() >= 2 * (USERS - 100)


def test_a_new_series_has_its_own_crosses_shares_and_types(lab):
    train_lender(lab, cross="user:price", share="user,friend", ignore=None)
    options = {"init_tables": "old", "categorical": "price", "data": night(lab, 2, 2000)}
    job = lab.train(**DEEP, **options, accept="all")
    spec = job.finish()["model"]["job"]["input"]
    assert "with new columns: 'user', 'friend', 'price'\n" in job.process.output
    assert spec["columns"] == ["user", "friend", "price", "site"] and spec["absent"] == []
    assert {(each["type"], each["table"]) for each in spec["encodings"]} == {("CATEGORY", "")}


def test_tables_that_cannot_be_taken_are_refused_with_the_cause(lab):
    train_lender(lab)
    data = night(lab, 2, 2000)
    for options, reason in (
        ({"width": 8}, "'embeddings' is not taken: its width is 4 there, but 8 here"),
        ({"features": "site"}, "it has no column in common"),
        ({"data": "1.csv"}, "so its embeddings would give those rows' labels away"),
        ({"data": shutil.copy(lab.folder / "1.csv", lab.folder / "copy.csv")}, "labels away"),
        ({"epochs": 2}, "Give --epochs 1"),
        ({"model": "fm"}, "--init-tables is for --model deep and PyTorch modules"),
        ({"init_tables": "nowhere"}, "nowhere"),
        ({"init": "old", "layers": "8"}, "which --init-tables can start"),
    ):
        assert reason in refusal(lab.train(**DEEP | {"init_tables": "old", "data": data} | options))
    assert not (lab.folder / "model/report.json").exists()


WRITE_VECTORS = """
import pyarrow as pa, pyarrow.parquet as pq
users = [f"u{number}" for number in range(200, 400)]
vectors = [[number / 256, -1, 0.5, 2] for number in range(200)]
pq.write_table(pa.table({"friend": users, "embedding": vectors}), "users.parquet")
"""
VECTORS = [[number / 256, -1, 0.5, 2] for number in range(200)]


def job_file(lab, table):
    python(lab, "-c", WRITE_VECTORS)
    (lab.folder / "job.toml").write_text(f'[[matrix]]\nname = "{table}"\nfrom = "users.parquet"\n')
    return "job.toml"


@needs_other_tools
def test_deep_starts_from_vectors_of_raw_values(lab):
    options = DEEP | {"share": "user,friend", "data": night(lab, 1, 5000, users=100), "width": 4}
    assert "the model's tables are 'embeddings'" in refusal(
        lab.train(job_file(lab, "x"), **options)
    )
    job = job_file(lab, "embeddings")
    said = refusal(lab.train(job, **options | {"width": 8}))
    assert "a length of 4, but the matrix has a width of 8" in said
    lab.train(job, **options).finish()
    rows = table_of(lab, "model").values()
    assert all([0, *vector] in rows for vector in VECTORS)
    lines = [f"u{user},u1,10.1,s1" for user in (200, 399, 400, 401)]  # The last two have no vector.
    (lab.folder / "scored.csv").write_text("\n".join(["user,friend,price,site", *lines]))
    scores = lab.run("predict", "model", "--data", "scored.csv").stdout.split()
    assert len(set(scores)) == 3 and scores[2] == scores[3]


MODULE = """
import sys
import nightjar.torch as nt
import torch
from torch import nn

class Model(nn.Module):
    def __init__(self, grown=False):
        super().__init__()
        self.users = nt.Embedding(["user", "site"] if grown else ["user"], 4)
        self.prices = nt.Embedding("price", 3 if grown else 2)
        self.friends = nt.Embedding("friend", 4).requires_grad_(False)
        self.last = nn.Linear(15 if grown else 10, 1)

    def forward(self, batch):
        vectors = [table(batch).flatten(1) for table in (self.users, self.prices, self.friends)]
        return self.last(torch.cat(vectors, 1))[:, 0] + batch.base_odds

if sys.argv[1:] == ["score"]:
    names = [f"u{number}" for number in range(200, 400)]
    rows = {"user": names, "friend": names, "price": [10], "site": ["s1"]}
    found = []
    for scorer in nt.load("old", Model), nt.load("model", Model):
        tables = scorer.module.users, scorer.module.friends
        found.append([scorer.apply(table, rows)[:, 0].tolist() for table in tables])
    print(found)
else:
    nt.train(Model)
"""


@test_torch.pytestmark
@needs_other_tools
def test_a_module_starts_from_vectors_and_a_larger_one_takes_the_tables_that_fit(lab):
    lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
    (lab.folder / "module.py").write_text(MODULE)
    options = {"format": "csv", "label": "click", "numeric": "price", "workers": 1, "accept": "all"}
    words = job_file(lab, "friends"), "--", test_torch.PYTHON, "module.py"
    job = lab.train(*words, command="run", **options, data=night(lab, 1, 10_000), out="old")
    assert job.process.wait() == 0, job.process.output
    (lab.folder / "job.toml").write_text("")
    options |= {"param": "grown=true", "init_tables": "old"}
    job = lab.train(*words, command="run", **options, data=night(lab, 2, 3000, users=100))
    assert job.finish()["init_tables"]["tables"] == ["friends", "users"]
    assert "'prices' is not taken: its width is 2 there, but 3 here" in job.process.output
    old, new = test_torch.python(lab, "module.py", "score")
    assert old == new and new[1] == VECTORS


@needs_other_tools
@pytest.mark.skipif(SANITIZED, reason="a sanitized build has no Python module")
def test_a_custom_worker_may_still_have_tables_with_only_a_from(lab):
    program = "import pandas; pandas.DataFrame(dict(key=[7], values=[1.5])).to_parquet('a.parquet')"
    python(lab, "-c", program)
    (lab.folder / "job.toml").write_text('[[matrix]]\nname = "m"\nfrom = "a.parquet"\n')
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    worker = sys.executable, "-c", "import nightjar; nightjar.join().finish()"
    lab.train("job.toml", "--", *worker, command="run", workers=1).finish()
    assert table_of(lab, "model") == {7: [1.5]}
