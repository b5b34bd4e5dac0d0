"""A local cluster's life: exit codes, what it leaves behind, and resuming."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from audit import CountedInput
from harness import NIGHTJAR, flags, is_alive, parent_of, wait_until


def test_trains_scores_and_leaves_nothing_behind(lab, clicks):
    done = lab.run("train", *flags(out="model", **clicks))
    assert lab.living() == []
    assert sorted(path.name for path in lab.folder.iterdir()) == ["model"]
    assert "Trained 20000 rows" in done.stdout and "log loss" in done.stdout
    assert "\r" not in done.stderr and "\033" not in done.stderr


def test_report_counts_the_cpu_time_of_all_processes(lab, counted):
    train = subprocess.Popen(
        [NIGHTJAR, "train", *flags(out="model", **counted.slow_options())],
        cwd=lab.folder,
        env=lab.env,
    )
    _, status, usage = os.wait4(train.pid, 0)
    assert status == 0
    reported = json.loads((lab.folder / "model/report.json").read_text())["cpu_seconds"]
    assert 0.5 < reported / (usage.ru_utime + usage.ru_stime) <= 1.01


def test_status_shows_every_process_and_clock(lab, brake, counted):
    job = lab.train(**counted.slow_options(matrices=2))
    job.wait_for_progress()
    status = job.wait_for(lambda status: all(min(t["clocks"]) > 0 for t in status["tasks"]))
    assert status["master"]["attempt"] == 1
    assert [server["id"] for server in status["servers"]] == [0, 1, 2]
    assert all(os.path.isdir(server["state_dir"]) for server in status["servers"])
    assert [(len(task["clocks"]), task["finished"]) for task in status["tasks"]] == [(2, False)] * 3
    assert "server    2" in lab.run("status", *job.where).stdout


def test_local_cluster_keeps_to_loopback_and_keeps_its_secret(lab, brake, counted):
    lab.train(**counted.slow_options()).wait_for_progress()
    secret_file = lab.folder / "state/secret"
    secret = secret_file.read_bytes().strip()
    assert secret_file.stat().st_mode & 0o777 == 0o600
    sockets = set()
    for pid in lab.living():
        process = Path(f"/proc/{pid}")
        with contextlib.suppress(OSError):
            assert secret not in (process / "cmdline").read_bytes()
            assert secret not in (process / "environ").read_bytes()
            for fd in (process / "fd").iterdir():
                with contextlib.suppress(OSError):
                    sockets.add(os.readlink(fd))
    tables = "".join(path.read_text() for path in Path("/proc/net").glob("tcp*"))
    listening = [
        row[1]
        for row in map(str.split, tables.splitlines())
        if row[3] == "0A" and f"socket:[{row[9]}]" in sockets
    ]
    # Three servers, the master and its page.
    assert len(listening) == 5 and all(address.startswith("0100007F:") for address in listening)
    for folder in ("logs", "store"):
        for path in (lab.folder / "state" / folder).rglob("*"):
            with contextlib.suppress(OSError):
                assert secret not in path.read_bytes()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_job_leaves_no_process_and_resumes(lab, brake, counted, number):
    job = lab.train(**counted.slow_options())
    before = job.wait_for_progress()
    os.kill(before["tasks"][0]["pid"], signal.SIGSTOP)
    job.process.signal(number)
    if number == signal.SIGINT:
        assert job.process.wait() == 130
        assert lab.living() == []
    wait_until(lambda: not lab.living(), "every process to end")
    assert job.status() is None

    job = lab.train(**counted.slow_options())
    after = job.wait_for(lambda status: True)
    assert after["rows_trained"] >= before["rows_trained"]
    assert after["master"]["attempt"] > before["master"]["attempt"]
    counted.check(job)


def test_stopped_processes_do_not_outlive_a_killed_command(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    for pid in lab.living():
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
    job.process.kill()
    wait_until(lambda: not lab.living(), "every process to end")


def test_counts_are_exact_when_lagging_tasks_skip_steps_and_die(lab, brake, counted):
    job = lab.train(**counted.slow_options(staleness=3, step_rows=2))
    status = job.wait_for_progress()

    def has_skipped():
        logs = lab.folder.glob("state/**/worker-0.*.log")
        return any("the others, and skips" in log.read_text() for log in logs)

    # An attempt that has a step to redo may not skip.
    faults = 0
    while faults < 4 or not has_skipped():
        last_signal = signal.SIGKILL if faults % 2 else signal.SIGCONT
        victim = status["tasks"][0]["pid"]
        assert victim, "the task finished without skipping a step"
        # The master may have given up on the victim during its last pause, and ended it only now.
        with contextlib.suppress(ProcessLookupError):
            os.kill(victim, signal.SIGSTOP)
            job.status()  # Meanwhile the others run on to the bound.
            os.kill(victim, last_signal)
            faults += 1
        if last_signal == signal.SIGKILL:
            wait_until(lambda victim=victim: not is_alive(victim), "the victim to die")
        status = job.wait_for_progress(since=status)
    counted.check(job)


def test_counts_are_exact_with_every_role_killed(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    status = None
    for victim in (
        lambda status: status["tasks"][0]["pid"],
        lambda status: status["servers"][1]["pid"],
        lambda status: status["master"]["pid"],
        lambda status: parent_of(status["master"]["pid"]),
        lambda status: status["tasks"][2]["pid"],
    ):
        status = job.wait_for_progress(since=status)
        pid = victim(status)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: not is_alive(pid), "the victim to die")
    counted.check(job)
    assert job.finish()["attempts_replaced"] >= 3
    assert lab.living() == []


def test_paused_master_is_replaced_and_exits_when_it_wakes(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    zombie = job.wait_for_progress()["master"]["pid"]
    os.kill(zombie, signal.SIGSTOP)
    assert job.status() is None
    job.wait_for(lambda status: status["master"]["attempt"] > 1, "a new master")
    os.kill(zombie, signal.SIGCONT)
    wait_until(lambda: not is_alive(zombie), "the old master to exit")
    counted.check(job)


def test_cancel_ends_the_job_and_train_resumes_it(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    lab.run("cancel", *job.where)
    assert job.process.wait() == 130
    assert lab.living() == [] and not (job.out / "report.json").exists()
    job = lab.train(**counted.slow_options())
    counted.check(job)
    assert "Resuming" in job.process.output


def test_refused_job_exits_with_3_and_keeps_the_old_model(lab, clicks):
    first = lab.train(**clicks).finish()
    job = lab.train(max_loss=0.001, **clicks)
    assert job.process.wait() == 3
    assert "quality gate" in job.process.output
    assert lab.living() == []
    assert json.loads((job.out / "report.json").read_text()) == first


def test_one_state_folder_serves_night_after_night(lab):
    night = CountedInput(lab.folder / "logs", rows=300)
    night.check(lab.train(**night.options()))
    again = lab.train(**night.options())
    night.check(again)
    assert "already finished" in again.process.output

    shutil.rmtree(lab.folder / "model")
    night.check(lab.train(**night.options()))

    shutil.rmtree(night.folder)
    night = CountedInput(lab.folder / "logs", rows=500, seed=2)
    night.check(lab.train(**night.options()))
    assert list((lab.folder / "state/servers").iterdir()) == []


def test_unfinished_job_is_guarded(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    rival = lab.train(**counted.slow_options())
    assert rival.process.wait() == 1
    assert "another train is using" in rival.process.output

    job.process.signal(signal.SIGINT)
    assert job.process.wait() == 130
    other = lab.train(**counted.options())
    assert other.process.wait() == 1
    assert "unfinished job" in other.process.output
    counted.check(lab.train(fresh=True, **counted.options()))


@pytest.mark.parametrize("loss", ["restored", "deleted"])
def test_store_older_than_the_servers_is_never_acted_on(lab, brake, counted, loss):
    store, backup = lab.folder / "state/store", lab.folder / "backup"
    status = None
    for _ in range(2):
        shutil.rmtree(backup, ignore_errors=True)
        if store.exists():
            shutil.copytree(store, backup)
        job = lab.train(**counted.slow_options())
        status = job.wait_for_progress(since=status)
        job.process.signal(signal.SIGINT)
        assert job.process.wait() == 130
    latest = store.rename(lab.folder / "latest")
    if loss == "restored":
        backup.rename(store)

    refused = lab.train(**counted.slow_options())
    assert refused.process.wait() == 1
    assert "older than the servers' state" in refused.process.output

    shutil.rmtree(store)
    latest.rename(store)
    counted.check(lab.train(**counted.slow_options()))


def test_failed_export_resumes_once_the_folder_is_repaired(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    (job.out / "parts").write_text("in the way")
    brake.release()
    assert job.process.wait() == 1
    assert "could not be exported" in job.process.output
    (job.out / "parts").unlink()
    job = lab.train(**counted.slow_options())
    counted.check(job)
    assert "Resuming" in job.process.output


def test_a_warm_job_keeps_its_parent_when_that_folder_moves_on(lab, brake, counted):
    for rows in 100, 200:
        earlier = CountedInput(lab.folder / f"night-{rows}", rows, seed=rows)
        lab.run("train", *flags(**earlier.options(init="parent", out="parent")))
    job = lab.train(**counted.slow_options(init="parent"))
    status = job.wait_for_progress()
    lab.run("rollback", "parent")
    for server in status["servers"]:
        os.kill(server["pid"], signal.SIGKILL)
    job.finish()
    assert max(int(line[2]) for line in lab.dump()) == 300 + counted.rows
