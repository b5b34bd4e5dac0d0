"""Exit code 0 is true of the folder, and --metrics-file has whatever the code was."""

import os
import signal

from audit import CountedInput
from harness import flags


def test_rows_that_changed_under_the_same_size_and_time_are_trained(lab):
    file = lab.folder / "today.csv"
    options = flags(data=file, format="csv", label="click", model="count", init="m", out="m")
    for day, nights in ("a", 1), ("b", 2), ("b", 2), ("a", 2):
        file.write_text("click,ad\n" + "".join(f"{i % 2},{day}{i}\n" for i in range(300)))
        os.utime(file, (0, 0))
        lab.run("train", *options)
        assert max(int(line[2]) for line in lab.dump("m")) == 300 * nights


def test_an_interrupted_job_does_not_resume_from_a_parent_that_was_rolled_back(lab, brake, counted):
    for rows in 100, 200:
        earlier = CountedInput(lab.folder / f"night-{rows}", rows, seed=rows)
        lab.run("train", *flags(**earlier.options(init="parent", out="parent")))
    job = lab.train(**counted.slow_options(init="parent"))
    job.wait_for_progress()
    job.process.signal(signal.SIGINT)
    assert job.process.wait() == 130
    lab.run("rollback", "parent")
    lab.train(**counted.slow_options(init="parent")).finish()
    assert max(int(line[2]) for line in lab.dump()) == 100 + counted.rows


def test_a_command_that_is_not_understood_writes_its_metrics(lab):
    metrics = lab.folder / "night.prom"
    (lab.folder / "job.toml").write_text('out = "m"\nmetrics_file = "night.prom"\nepocs = 2\n')
    for words in (
        ["job.toml"],
        ["job.toml", "--epocs", 2],
        ["--epocs", 2, "--metrics-file", metrics],
        ["--data", "", "--out", "m", "--metrics-file", metrics],
    ):
        assert lab.run("train", *words, check=False).returncode == 2
        lines = metrics.read_text().splitlines()
        assert [line[-2:] for line in lines if line.startswith("nightjar_run_exit_code")] == [" 2"]
        metrics.unlink()
