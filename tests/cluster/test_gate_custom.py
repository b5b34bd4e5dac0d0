"""The gate judges a custom worker's night and model."""

import json
import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED
from nights import Site, where, write

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)

SITE = Site(seed=3, rows=12_000, rate=0.2)
JOB = """format = "csv"\nlabel = "click"\nstep-rows = 200\nworkers = 2
[[matrix]]\nname = "sites"\n"""
WORKER = """
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
odds = lambda rows: task.pull([task.route(0, rows.columns[0])]).wait()[0].ravel() - 1.4
while feed.begin_step(task.job.step_rows):
    rows = feed.read()
    summary = feed.end_step()
    task.tick(0)
    if len(rows):
        margin = odds(rows)
        summary.loss = SCALE * float((np.logaddexp(0, margin) - rows.labels * margin).sum())
        error = rows.labels - (1 + np.tanh(margin / 2)) / 2
        task.push(task.route(0, rows.columns[0]), RATE * error)
    task.commit(summary)
task.finish(score=lambda rows: odds(rows) + SHIFT)
"""
# Passes over its input without a Feed, so nothing counts its labels.
OWN_PARSER = """
import numpy as np, nightjar
task = nightjar.join()
while not (grant := task.await_grant(task.position.split)).no_more:
    end = nightjar.Position(task.position.split + 1, 0) if grant.pieces else task.position
    task.commit(nightjar.StepSummary(begin=task.position, end=end))
task.finish(score=lambda rows: np.full(len(rows), SHIFT - 1.4))
"""


def day(number, share=1.0):
    log = SITE.day(number, share)
    return {name: log[name] for name in ("click", "site", "geo")}


def night(lab, log, worker=WORKER, rate=0.01, scale=1, shift=0, held_out=True, **options):
    """Returns the exit code, and the checks that objected."""
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "job.toml").write_text(JOB)
    (lab.folder / "worker.py").write_text(f"RATE, SCALE, SHIFT = {rate}, {scale}, {shift}{worker}")
    data = write(log, lab.folder / f"night{len(list(lab.folder.glob('night*')))}.csv")
    if held_out:
        options["eval"] = write(day(9, 0.4), lab.folder / "held-out.csv")
    program = ["--", sys.executable, "worker.py"]
    job = lab.train("job.toml", *program, command="run", data=data, init="model", **options)
    code = job.process.wait()
    lines = [line for line in job.process.output.splitlines() if line.startswith("  ")]
    return code, {line.split(":")[0].strip() for line in lines}


def report(lab):
    return json.loads((lab.folder / "model/report.json").read_text())


@pytest.mark.parametrize("worker", [WORKER, OWN_PARSER], ids=["feed", "own-parser"])
def test_a_bad_night_leaves_the_model_alone(lab, worker):
    assert night(lab, day(0), worker) == (0, set())
    log = day(1)
    for check, bad in {
        "one-class": log | {"click": 0 * log["click"]},
        "volume": where(log, np.arange(len(log["click"])) % 10 == 0),
        "empty": log | {"site": np.full(len(log["click"]), "")},
        "leak": log | {"bought": log["click"]},
    }.items():
        code, checks = night(lab, bad, worker, held_out=False)
        assert code == 2 and check in checks, (check, checks)
    assert report(lab)["version"] == 1
    assert night(lab, log, worker) == (0, set())


def test_a_feed_counts_the_labels_exactly(lab):
    die = "\n    if task.step == 5 and task.attempt == 1: raise SystemExit(1)"
    dying = WORKER.replace("task.commit(summary)", "task.commit(summary)" + die)
    log = day(0)
    assert night(lab, log, dying, epochs=2) == (0, set())
    assert report(lab)["attempts_replaced"] > 0
    assert (report(lab)["rows"], report(lab)["clicks"]) == (len(log["click"]), log["click"].sum())
    # Too small a fall for a sample to refuse.
    log = day(1)
    log["click"] *= np.arange(len(log["click"])) % 2
    code, checks = night(lab, log, held_out=False, accept="slices")
    assert (code, checks) == (3, {"click-rate"})


@pytest.mark.parametrize("worker", [WORKER, OWN_PARSER], ids=["feed", "own-parser"])
def test_held_out_scores_are_judged(lab, worker):
    assert night(lab, day(0), worker, shift=2) == (3, {"constant", "calibration"})


@pytest.mark.parametrize("scale", [1, 1000])
def test_a_diverging_loss_is_refused_without_scores(lab, scale):
    assert night(lab, day(0), scale=scale, held_out=False) == (0, set())
    assert night(lab, day(1), scale=scale, rate=50, held_out=False) == (3, {"constant"})
    assert report(lab)["version"] == 1


# No step's loss can show the last push. Each attempt notes its rows, which is an outside effect.
LAST_PUSH = (
    WORKER.replace(
        "task.finish(",
        """if not task.retired:
    task.push(task.route(0, sites), np.full(len(sites), SHIFT, np.float32))
    task.commit(nightjar.StepSummary(task.position, task.position))
task.finish(""",
    )
    .replace("while feed", "sites = np.zeros(0, np.uint64)\nwhile feed")
    .replace(
        "        margin = odds(rows)",
        """        sites = np.union1d(sites, rows.columns[0])
        print(task.attempt, file=open("attempts", "a"))
        margin = odds(rows)""",
    )
)


def attempts_with_rows(lab):
    return set((lab.folder / "attempts").read_text().split())


def test_the_final_check_sees_the_last_push_and_changes_nothing(lab):
    log = day(0)
    assert night(lab, log, LAST_PUSH, held_out=False, shift=2) == (3, {"constant"})
    assert attempts_with_rows(lab) == {"1", "2"}
    # The check's own last push would ruin the model, and its rows would be counted.
    only_in_check = LAST_PUSH.replace("SHIFT, np", "9 * (task.attempt - 1), np")
    log = day(1)
    assert night(lab, log, only_in_check, held_out=False) == (0, set())
    assert (report(lab)["rows"], report(lab)["clicks"]) == (len(log["click"]), log["click"].sum())
    assert report(lab)["attempts_replaced"] == 0
    assert night(lab, day(2), held_out=False) == (0, set())


@pytest.mark.parametrize(
    "options", [{"no_final_check": True}, {"scale": 0}], ids=["opt-out", "no-loss"]
)
def test_a_worker_may_go_without_the_final_check(lab, options):
    assert night(lab, day(0), LAST_PUSH, held_out=False, **options) == (0, set())
    assert attempts_with_rows(lab) == {"1"}


@pytest.mark.parametrize("victim", ["worker", "master"])
def test_the_final_check_survives_a_loss(lab, victim):
    pid = "os.getpid()" if victim == "worker" else "master_pid()"
    killing = (
        f"""
import json, os, subprocess
def master_pid():
    status = ["{BUILD}/nightjar", "status", "--json", "--state", "{{}}"]
    return json.loads(subprocess.check_output(status))["master"]["pid"]
""".format(lab.folder / "state")
        + LAST_PUSH.replace(
            "    task.commit(summary)",
            f"""    task.commit(summary)
    if task.attempt == 2 and not os.path.exists("killed"):
        open("killed", "w").close()
        os.kill({pid}, 9)""",
        )
    )
    assert night(lab, day(0), killing, held_out=False, shift=2) == (3, {"constant"})
    assert (lab.folder / "killed").exists()


def test_a_worker_with_its_own_parser_gets_the_final_check(lab):
    # Its loss is the weight that it pulls, which only its last push raises.
    worker = """
import numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.zeros(1, np.uint64))
while not (grant := task.await_grant(task.position.split)).no_more:
    end = nightjar.Position(task.position.split + 1, 0) if grant.pieces else task.position
    loss = len(grant.pieces) * (0.5 + float(task.pull([keys]).wait()[0].ravel()[0]))
    task.tick(0)
    task.commit(nightjar.StepSummary(task.position, end, rows=len(grant.pieces), loss=loss))
if not task.retired:
    task.push(keys, np.full(1, SHIFT, np.float32))
    task.commit(nightjar.StepSummary(task.position, task.position))
task.finish()
"""
    assert night(lab, day(0), worker, held_out=False, workers=1, shift=2) == (3, {"constant"})
    assert night(lab, day(1), worker, held_out=False, workers=1) == (0, set())


def test_a_range_of_workers_gets_the_final_check(lab):
    assert night(lab, day(0), LAST_PUSH, held_out=False, workers="1..3", shift=2) == (
        3,
        {"constant"},
    )


def test_a_tiny_job_that_diverges_is_refused(lab):
    assert night(lab, day(0, 0.05), shift=20) == (3, {"constant"})


def test_a_warm_start_whose_first_step_has_no_click_has_not_diverged(lab):
    assert night(lab, day(0), scale=1000, held_out=False) == (0, set())
    log = day(1)
    log["click"][:200] = 0
    assert night(lab, log, scale=1000, held_out=False, workers=1) == (0, set())


def test_a_loss_that_grows_by_design_is_accepted_once(lab):
    growing = WORKER.replace("SCALE *", "task.step *")
    options = {"held_out": False, "workers": 1}
    assert night(lab, day(0), growing, **options) == (3, {"constant"})
    assert night(lab, day(1), growing, accept="constant", **options) == (0, set())
    assert night(lab, day(2), growing, **options) == (0, set())


def test_held_out_rows_that_nobody_would_score_are_refused(lab):
    (lab.folder / "job.toml").write_text(JOB)
    held_out = write(day(9, 0.4), lab.folder / "held-out.csv")
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    program = ["--", sys.executable, "-c", "import nightjar; nightjar.join().finish()"]
    process = lab.train("job.toml", *program, command="run", eval=held_out).process
    assert process.wait() == 2 and "--eval needs --data" in process.output
