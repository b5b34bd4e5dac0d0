"""nightjar.torch: a user's module, from `run` to its scores, under faults and with mistakes."""

import json
import math
import os
import random
import re
import signal
import subprocess
import time

import numpy as np
import pytest
from harness import BUILD, PATIENCE, ROOT, SANITIZED

PYTHON = ROOT / os.environ.get("NIGHTJAR_TORCH_PYTHON", ".tools/torch/bin/python")
EXAMPLES = ROOT / "examples"
PROGRAMS = ROOT / "tests/cluster/torch_programs.py"
HEADER = "click,bought,item,history,interests,price,weight\n"

pytestmark = pytest.mark.skipif(
    SANITIZED or not PYTHON.exists(), reason="needs PyTorch, which cannot load a sanitized module"
)


@pytest.fixture(autouse=True)
def python_path(lab):
    lab.env["PYTHONPATH"] = f"{BUILD / 'python'}:{EXAMPLES}"
    lab.env["PYTHONDONTWRITEBYTECODE"] = "1"


def write_night(path, count, seed, sign=1):
    """A click is likely if the item is the history's last, and a purchase if it is cheap.

    Returns both labels of each row, and their true chances.
    """
    draw = random.Random(seed)
    lines, labels, chances = [HEADER], [], []
    for _ in range(count):
        history = [f"i{draw.randrange(300)}" for _ in range(draw.randrange(5))]
        item = draw.choice([*history, f"i{draw.randrange(300)}"])
        interests = draw.sample(["golf", "chess", "hiking"], draw.randrange(3))
        price = draw.choice([None, *range(65, 128)])  # One power of two.
        margins = (
            sign * (3 * (history[-1:] == [item]) + ("golf" in interests) - 1.2),
            (96 - (price or 96)) / 12,
        )
        chances.append([1 / (1 + math.exp(-margin)) for margin in margins])
        click, bought = (draw.random() < chance for chance in chances[-1])
        labels.append([click, bought])
        known = draw.choice([bought, int(bought), ""])
        fields = int(click), known, item, "|".join(history), "|".join(interests), price or ""
        lines.append(",".join(map(str, fields)) + f",{1 + 3 * click}\n")
    path.write_text("".join(lines))
    return np.array(labels), np.array(chances)


def log_losses(labels, chances):
    return -np.log(np.where(labels, chances, 1 - np.array(chances))).mean(0)


def start(lab, variant=None, **options):
    program = [PROGRAMS, variant] if variant else [EXAMPLES / "torch_history.py"]
    job = EXAMPLES / "torch_history.toml"
    return lab.train(job, "--", PYTHON, *program, command="run", **options)


def failure(lab, variant, **options):
    job = start(lab, variant, **options)
    assert job.process.wait() != 0
    return job.process.output


def python(lab, *words):
    done = subprocess.run(
        [PYTHON, *words], capture_output=True, cwd=lab.folder, env=lab.env, timeout=PATIENCE
    )
    assert done.returncode == 0, done.stderr.decode()
    return json.loads(done.stdout)


@pytest.mark.parametrize("span", [None, 4], ids=["one lane", "two lanes"])
def test_a_history_and_two_labels_are_learnt_once_while_every_role_is_killed(lab, span):
    trained, _ = write_night(lab.folder / "night", 150_000, 1)
    labels, chances = write_night(lab.folder / "test", 10_000, 2)
    (lab.folder / "hold").touch()
    options = {"workers": 2, "span_steps": span, "learning_rate": 0.01}
    job = start(lab, "Held", data="night", eval="test", **options)
    status = job.wait_for_progress()
    for role in [status["tasks"][0], status["servers"][1], status["master"]]:
        os.kill(role["pid"], signal.SIGKILL)
    (lab.folder / "hold").unlink()
    report = job.finish()
    assert (report["rows"], report["clicks"]) == (150_000, trained[:, 0].sum())
    assert not list(job.out.rglob("*initial*"))

    scores = python(lab, PROGRAMS, "History", "model", "test")
    losses = log_losses(labels, scores["files"])
    assert math.isclose(losses[0], report["eval"]["logloss"], rel_tol=1e-5)
    assert np.allclose(scores["files"], scores["columns"], atol=1e-5)
    assert max(losses / log_losses(labels, chances)) < 1.07
    assert abs(scores["network.0.running_mean"][-1] - 4.48) < 0.1  # Of log(1 + price).


def test_the_example_for_clicks_runs_on_agents_that_have_never_seen_it(lab, etcd, clicks):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    for name in "ab":
        lab.agent(etcd.url, name, allow_code=True)
    words = [EXAMPLES / "torch_clicks.toml", "--", PYTHON, "torch_clicks.py"]
    options = {"store": etcd.url, "agents": 2, "workers": 2, "code": EXAMPLES, "param": "width=8"}
    report = lab.train(*words, command="run", **clicks, **options).finish()
    assert report["rows_trained"] == 20_000 and report["eval"]["auc"] > 0.55
    assert report["model"]["job"]["matrices"][0]["width"] == 8

    lab.env["PYTHONPATH"] += f":{EXAMPLES}"
    score = "print(nightjar.torch.load('model', torch_clicks.Clicks).predict(sys.argv[1]).tolist())"
    chances = python(
        lab, "-c", f"import nightjar.torch, sys, torch_clicks; {score}", clicks["eval"]
    )
    files = sorted(clicks["eval"].glob("*.tsv"))
    labels = [line[0] == "1" for file in files for line in file.read_text().splitlines()]
    assert math.isclose(log_losses(labels, chances), report["eval"]["logloss"], rel_tol=1e-5)


def test_nights_are_judged_against_each_other_and_roll_back(lab):
    labels, _ = write_night(lab.folder / "test", 10_000, 0)
    nightly = {"eval": "test", "init": "model", "learning_rate": 0.01}
    reports = []
    for night, rows in [(1, 30_000), (2, 40_000)]:
        write_night(lab.folder / f"night{night}", rows, night)
        reports.append(start(lab, data=f"night{night}", servers=1 + night, **nightly).finish())
    first, second = (report["eval"]["logloss"] for report in reports)
    compared = reports[1]["gate"]["comparison"]["plain"]
    assert math.isclose(compared["previous_loss"], first, rel_tol=1e-4)
    assert math.isclose(compared["loss"], second, rel_tol=1e-4) and second < first

    write_night(lab.folder / "night3", 40_000, 3, sign=-1)
    changed = failure(lab, "wider", data="night3", **nightly)
    assert "'interests' was a table of width 16 for [interests], and is now a table of" in changed
    assert start(lab, data="night3", **nightly).process.wait() in (2, 3)

    lab.run("rollback", "model")
    scores = python(lab, PROGRAMS, "History", "model", "test")
    assert scores["version"] == 1
    assert math.isclose(log_losses(labels, scores["files"])[0], first, rel_tol=1e-5)
    with pytest.raises(AssertionError, match="not the one that model was trained as: 'interests'"):
        python(lab, PROGRAMS, "wider", "model", "test")
    refused = lab.run("predict", "model", "--data", "test", check=False)
    assert "nightjar.torch.load" in refused.stderr


def test_no_worse_holds_another_param_to_the_previous_reports_loss(lab):
    write_night(lab.folder / "night", 5_000, 1)
    write_night(lab.folder / "test", 5_000, 2)
    night = {"data": "night", "eval": "test"}
    before = start(lab, "Shifted", **night, accept="all").finish()["eval"]["logloss"]
    # The shift spoils the previous weights' scores even more than tonight's.
    refusal = failure(lab, "Shifted", **night, param="shift=9", no_worse=True)
    limit = re.search(r"worse: .* the previous model's (\d\.\d+)", refusal)
    assert limit and math.isclose(float(limit[1]), before, rel_tol=1e-3), refusal


def test_the_input_the_weights_and_constant_buffers_arrive_whole(lab):
    labels, _ = write_night(lab.folder / "night", 30_000, 1)
    began = time.time_ns()
    start(lab, "Echo", data="night", weight="weight", learning_rate=0.03, param="width=4").finish()
    ended = time.time_ns()
    (lab.folder / "few").write_text(
        "item,history,interests,price\n"
        "new,a|b|new|c,golf,1.25\ni1,i1,golf|golf,\ntorn\ni1,,,-3\ni1,i1|i2|i1,golf,7\n"
    )
    scores = python(lab, PROGRAMS, "Echo", "model", "few")
    golf = scores["echo"][0][-1]
    expected = [
        [0, 1, 0, 1, 1, 1, 1.25, golf],
        [1, 0, 0, 1, 0, 0, math.nan, 2 * golf],
        [math.nan] * 8,
        [0, 0, 0, 0, 0, 0, -3, 0],
        [1, 0, 1, 1, 1, 1, 7, golf],
    ]
    assert golf != 0 and np.array_equal(scores["echo"], expected, equal_nan=True)

    rate = labels[:, 0].mean()
    assert abs(scores["files"][0][0] - 4 * rate / (1 + 3 * rate)) < 0.15  # Unweighted: 0.3 lower.
    assert began < scores["made_at"] < ended
    assert scores["unregistered"] == scores["made_at"] and scores["view"] == scores["out.bias"]
    assert scores["mask"] == [[-math.inf] * 500] * 3
    assert scores["frozen"] == [float(np.float32(0.1))] * 2
    assert scores["unused"] == np.arange(390).reshape(130, 3).tolist()


@pytest.mark.parametrize(
    ("variant", "message"),
    [
        ("misshapen", "in 'out' (Linear, 'out.weight' [2, 5], 'out.bias' [2]): mat1 and mat2"),
        ("OneOutput", "forward must return log odds of shape ("),
        ("Unguarded", "the input of 'out' (Linear, 'out.weight' [2, 5], 'out.bias' [2]) has a NaN"),
        ("Root", "The gradient is not finite in 'zero'"),
        ("unborn", "'out.bias' starts with a NaN"),
        ("Counter", "the module changed 'seen' in training"),
        ("Clamped", "the module changed its parameter 'out.weight'"),
        ("leaking", "which is one of its labels"),
    ],
    ids=lambda value: value if value.isalpha() else "",
)
def test_a_mistake_is_named_and_nothing_is_published(lab, variant, message):
    write_night(lab.folder / "night", 5_000, 1)
    assert message in failure(lab, variant, data="night")
    assert not (lab.folder / "model/report.json").exists()


def test_a_mended_module_does_not_resume_the_job_that_failed(lab):
    write_night(lab.folder / "night", 5_000, 1)
    failure(lab, "Root", data="night")
    assert start(lab, "Small", data="night").finish()["rows"] == 5_000


def test_batch_norm_takes_a_last_step_of_one_row(lab):
    write_night(lab.folder / "night", 5_001, 1)
    assert start(lab, data="night", step_rows=250).finish()["rows"] == 5_001
