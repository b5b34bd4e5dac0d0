"""The Python package: custom workers under `nightjar run`, and scoring in process."""

import math
import sys
import textwrap

import numpy as np
import pytest
from harness import BUILD, ROOT, SANITIZED

if SANITIZED:
    pytest.skip("an ordinary interpreter cannot load a sanitized module", allow_module_level=True)
sys.path.insert(0, str(BUILD / "python"))

import nightjar  # noqa: E402

MATRICES = """
[[matrix]]
name = "counts"
rule = "count"
[[matrix]]
name = "wide"
size = 100
width = 3
"""
PRELUDE = """
import os, signal, threading, time
from pathlib import Path
import numpy as np
from pytest import raises
import nightjar
task = nightjar.join()
"""


def start(lab, job_file, script, **options):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    lab.env["OPENBLAS_NUM_THREADS"] = "1"
    return lab.train(job_file, "--", sys.executable, script, command="run", **options)


def start_worker(lab, source, **options):
    (lab.folder / "job.toml").write_text(MATRICES)
    (lab.folder / "worker.py").write_text(PRELUDE + textwrap.dedent(source))
    return start(lab, "job.toml", lab.folder / "worker.py", **({"workers": 1} | options))


COUNT_ROWS = """
feed = nightjar.Feed(task)
while feed.begin_step(500):
    while rows := feed.read():
        task.push(task.route(0, np.zeros(1, np.uint64)), np.array([len(rows)]))
    task.commit(feed.end_step())
    if task.id == 1 and task.step >= 2 and task.attempt == 1:
        {leave}
task.finish()
"""


def start_counter(lab, counted, leave):
    options = counted.options(model=None, workers=2)
    return start_worker(lab, COUNT_ROWS.format(leave=leave), **options)


def test_finishing_with_unread_input_fails_the_job_and_a_resume_trains_it(lab, counted):
    leave = "if not Path('mended').exists(): break"
    job = start_counter(lab, counted, leave)
    assert job.process.wait() == 1
    assert "task 1 finished before the end of its input" in job.process.output
    assert not (job.out / "report.json").exists()
    (lab.folder / "mended").touch()
    job = start_counter(lab, counted, leave)
    assert job.finish()["rows_trained"] == counted.rows and "Resuming" in job.process.output
    assert lab.dump() == [["0", "0", str(counted.rows)]]


def test_rows_of_a_worker_that_exits_without_finishing_are_trained(lab, counted):
    report = start_counter(lab, counted, "os._exit(0)").finish()
    assert (report["rows_trained"], report["attempts_replaced"]) == (counted.rows, 1)
    assert lab.dump() == [["0", "0", str(counted.rows)]]


def test_reads_obey_the_bound_and_sums_are_exact(lab):
    source = """
        counts, wide = task.route(0, [2**64 - 1]), task.route(1, np.array([99, 0, 99]))
        for clock in range(20):
            assert task.clocks == [clock, clock] and task.step == clock
            big, rows = task.pull([counts, wide]).wait()
            assert big.dtype == np.int64 and big[0, 0] >= 3 * clock * (2**53 + 1)
            assert rows.shape == (3, 3) and rows[1, 0] >= 3 * clock * 3
            task.push(wide, np.arange(9).reshape(3, 3))
            task.push(counts, [2**53 + 1])
            task.wait_until_saved(task.commit())
            assert task.saved_steps == clock + 1
        task.finish()
    """
    assert start_worker(lab, source, workers=3, staleness=0).finish()["attempts_replaced"] == 0
    model = nightjar.load(lab.folder / "model")
    assert model.lookup(0, [2**64 - 1]).tolist() == [[60 * (2**53 + 1)]]
    assert (model.lookup(1, [0, 99, 5]) / 60).tolist() == [[3, 4, 5], [6, 8, 10], [0, 0, 0]]


def test_wrong_arguments_change_nothing(lab):
    source = """
        counts, wide = task.route(0, [1, 2]), task.route(1, [1, 2])
        for call, words in [
            (lambda: task.route(1, [100]), "key 100 is beyond"),
            (lambda: task.route(1, [-1]), "is beyond"),
            (lambda: task.route(2, [1]), "no matrix 2"),
            (lambda: task.route(0, [1.5]), "must be integers"),
            (lambda: task.route(0, [[1]]), "one dimension"),
            (lambda: task.push(counts, [0.5, 1]), "only integers"),
            (lambda: task.push(counts, np.array([2**63, 1], np.uint64)), "too large"),
            (lambda: task.push(wide, np.ones((3, 2))), "shape"),
            (lambda: task.push(wide, np.full((2, 3), np.nan)), "not finite"),
            (lambda: task.pull([wide], ahead=50).wait(), "commit first"),
            (lambda: task.wait_until_saved(0), "not been committed"),
        ]:
            with raises((nightjar.Error, TypeError), match=words):
                call()
        task.push(wide, np.arange(6.0).reshape(3, 2).T, bfloat16=True)
        task.commit()
        assert task.clocks == [0, 1]
        task.finish()
    """
    start_worker(lab, source).finish()
    rows = [[float(value) for value in line[1:]] for line in lab.dump()]
    assert rows == [[1, 0, 2, 4], [2, 1, 3, 5]]


def test_finishing_with_an_open_step_fails_the_job(lab):
    source = """
        if task.attempt == 1:
            task.push(task.route(0, [1]), [1])
        task.finish()
    """
    job = start_worker(lab, source).process
    assert job.wait() == 1 and "the open step must be committed" in job.output


def test_a_wait_lets_other_threads_run_and_can_be_interrupted(lab):
    source = """
        if task.id == 0:
            task.tick(0)
            task.commit()
            pulled = task.pull([task.route(0, [1])])
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            with raises(KeyboardInterrupt):
                pulled.wait()
            Path(__file__).with_name("interrupted").touch()
            assert pulled.wait()[0] == 7
        else:
            while not Path(__file__).with_name("interrupted").exists():
                time.sleep(0.02)
            task.push(task.route(0, [1]), [7])
            task.commit()
        task.finish()
    """
    assert start_worker(lab, source, workers=2, staleness=0).finish()["attempts_replaced"] == 0


def test_a_worker_can_fail_the_job(lab):
    job = start_worker(lab, "task.fail('the moon is in the wrong phase')")
    assert job.process.wait() != 0
    assert "the moon is in the wrong phase" in job.process.output
    assert not (job.out / "report.json").exists()


def test_counts_are_exact_although_workers_die_as_they_commit(lab, counted):
    source = """
        feed = nightjar.Feed(task)
        first = task.step
        while feed.begin_step(500):
            rows = feed.read()
            keys = np.concatenate([np.zeros(len(rows), np.uint64), *rows.columns])
            task.push(task.route(0, keys), np.ones(len(keys), int))
            task.commit(feed.end_step())
            if task.attempt <= 4 and task.step == first + 5:
                time.sleep(task.attempt * 1e-4)
                os.kill(os.getpid(), signal.SIGKILL)
        task.finish()
    """
    job = start_worker(lab, source, **counted.options(model=None, workers=2, servers=5))
    counted.check(job)
    assert job.finish()["attempts_replaced"] >= 4


# Runs the example, and kills tasks 0, 1 and 0 at a random moment after they commit a chosen step.
# The bound keeps the tasks level, so both reach these steps, of about 780, on any machine.
DOOMED = """
import os, random, runpy, signal, threading
from pathlib import Path
import nightjar

commit = nightjar.Task.commit
kill = threading.Timer(random.random() / 200, os.kill, (os.getpid(), signal.SIGKILL))

def commit_and_die(task, summary):
    commit(task, summary)
    for number, (victim, step) in enumerate([(0, 150), (1, 350), (0, 550)]):
        mark = Path(__file__).with_name(f"kill-{{number}}")
        if task.id == victim and task.step >= step and not mark.exists():
            mark.touch()
            kill.start()
        if kill.is_alive() and task.step == step + 50:
            kill.join()

nightjar.Task.commit = commit_and_die
runpy.run_path({example!r})
"""


def test_the_example_learns_while_its_workers_are_killed(lab):
    example = ROOT / "examples/factorization_machine.py"
    assert len(example.read_text().splitlines()) < 60
    lab.run("generate", "clicks", "--out", "logs", "--rows", 200_000, "--test-rows", 20_000)
    logs = {"data": "logs/train", "eval": "logs/test"}
    script = lab.folder / "doomed.py"
    script.write_text(DOOMED.format(example=str(example)))
    job = start(lab, example.with_suffix(".toml"), script, workers=2, step_rows=128, **logs)
    report = job.finish()

    assert sorted(path.name for path in lab.folder.glob("kill-*")) == ["kill-0", "kill-1", "kill-2"]
    assert report["attempts_replaced"] >= 3
    labels = [line[0] for file in (lab.folder / "logs/test").iterdir() for line in file.open()]
    rate = labels.count("1") / len(labels)
    assert report["rows_trained"] == 200_000
    assert report["eval"]["logloss"] < -0.95 * (
        rate * math.log(rate) + (1 - rate) * math.log1p(-rate)
    )


def test_predict_matches_the_command(lab, clicks):
    lab.train(**clicks).finish()
    model = nightjar.load(lab.folder / "model")
    lines = next(clicks["eval"].iterdir()).read_text().splitlines()[:300]
    (lab.folder / "some.tsv").write_text("\n".join([*lines[:100], "damaged", *lines[100:]]))
    printed = lab.run("predict", "model", "--data", "some.tsv").stdout.split()
    expected = np.array(printed, dtype=np.float32)
    assert np.isnan(expected[100]) and len(expected) == 301
    np.testing.assert_array_equal(model.predict(lab.folder / "some.tsv"), expected)

    fields = zip(*(line.split("\t")[1:] for line in lines), strict=True)
    columns = dict(zip(model.columns, fields, strict=True))
    columns["I1"] = [int(text) if text else None for text in columns["I1"]]
    np.testing.assert_array_equal(model.predict(columns), np.delete(expected, 100))
    with pytest.raises(nightjar.Error, match="differ in length"):
        model.predict(columns | {"C3": ["a", "b"]})
    with pytest.raises(nightjar.Error, match="nowhere"):
        nightjar.load(lab.folder / "nowhere")
