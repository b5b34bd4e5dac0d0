"""Mistakes are named before training starts, and cost nothing."""

import pytest
from harness import flags


@pytest.mark.parametrize(
    ("change", "code", "message"),
    [
        ({"data": None}, 2, "--data is required"),
        ({"format": "avro"}, 2, "criteo, csv, libsvm, parquet, ratings"),
        ({"workers": 0}, 2, "--workers must be a whole number"),
        ({"learning_rate": "nan"}, 2, "--learning-rate must be a number"),
        ({"wrokers": 4}, 2, "--wrokers"),
        ({"servers": 1}, 2, "at least 2"),
        ({"replicas": 1}, 2, "at least 2"),
        ({"servers": 2, "replicas": 3}, 2, "--replicas 3"),
        ({"data": "no-such-logs"}, 1, "no-such-logs"),
        ({"data": "no-such-logs", "format": None}, 1, "no-such-logs"),
        ({"data": "hdfs://logs/day"}, 2, "scheme hdfs: is not supported"),
        ({"out": "gs://models/clicks"}, 2, "scheme gs: is not supported"),
        ({"out": "file:/models/clicks"}, 2, "scheme file: is not supported"),
        ({"init": "no-such-model"}, 1, "no-such-model"),
        ({"weights": 10**12}, 1, "too large"),
        ({"state": "model/state"}, 2, "inside --out"),
        ({"data": "."}, 2, "would be read as input"),
        ({"out": "notes"}, 2, "not a model's folder"),
        ({"out": "notes/todo.txt"}, 2, "not a folder"),
        ({"out": "notes/todo.txt/model"}, 1, "todo.txt"),
    ],
)
def test_bad_option(lab, clicks, change, code, message):
    (lab.folder / "notes").mkdir()
    (lab.folder / "notes/todo.txt").write_text("keep me")
    done = lab.run("train", *flags(**(clicks | {"out": "model"} | change)), check=False)
    assert message in done.stderr
    assert done.returncode == code
    assert "Starting" not in done.stderr and lab.living() == []
    assert sorted(path.name for path in lab.folder.rglob("*")) == ["notes", "todo.txt"]


def test_a_folder_without_data_is_called_empty(lab):
    (lab.folder / "logs").mkdir()
    (lab.folder / "logs/_SUCCESS").touch()
    done = lab.run("train", "--data", "logs", "--label", "click", "--out", "model", check=False)
    assert done.returncode == 2 and "logs is empty" in done.stderr


def test_job_file_with_the_command_line_winning(lab, counted):
    (lab.folder / "jobs").mkdir()
    (lab.folder / "jobs/job.toml").write_text(
        f'data = ["{counted.folder}"]\nformat = "csv"\nlabel = "click"\nmodel = "count"\n'
        'out = "beside"\nepochs = 3\nstep_rows = 1_000\n'
    )
    assert "Trained 45000 rows" in lab.run("train", "jobs/job.toml", "--epochs", 1).stdout
    assert (lab.folder / "jobs/beside/report.json").exists()


@pytest.mark.parametrize("command", ["status", "cancel"])
def test_no_job_to_ask_about(lab, command):
    done = lab.run(command, "--state", "nowhere", check=False)
    assert done.returncode == 1 and "no master" in done.stderr
    assert list(lab.folder.iterdir()) == []


def test_custom_worker_that_keeps_crashing_fails_the_job_with_its_words(lab):
    (lab.folder / "job.toml").write_text('workers = 1\n[[matrix]]\nname = "m"\nsize = 10\n')
    script = "echo no such module >&2; exit 3"
    job = lab.train("job.toml", "--", "sh", "-c", script, command="run")
    assert job.process.wait() == 1
    assert "no such module" in job.process.output
    assert lab.living() == []
