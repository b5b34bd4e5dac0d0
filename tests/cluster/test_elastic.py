"""Jobs with a range of workers, on machines that join, leave and fail."""

import os
import signal
import sys
import threading

import pytest
from audit import CountedInput
from harness import BUILD, SANITIZED, is_alive
from storage_servers import Proxy, start_nginx

needs_python = pytest.mark.skipif(SANITIZED, reason="a sanitized build has no Python module")

MATRICES = "".join(f'[[matrix]]\nname = "{name}"\nrule = "count"\n' for name in ("often", "seldom"))
# Each tick adds 1 to the row of its clock. A pull at clock c must then find row c - bound - 1 at
# its final value. While the file `hold` exists, a task reads only in its first steps, and a new
# attempt to the end of its split.
WORKER = """
import os, sys, time, nightjar
task = nightjar.join()
feed, bound = nightjar.Feed(task), task.job.staleness
with open(f"{sys.argv[1]}/seen-{task.id}-{task.attempt}", "w", buffering=1) as seen:
    held = lambda: os.path.exists(f"{sys.argv[1]}/hold")
    resumed = task.position.split if task.attempt > 1 else None
    while feed.begin_step(50):
        if not held() or feed.redoing or task.step < 3 or task.position.split == resumed:
            feed.read()
        for matrix in [0, 1] if task.clocks[0] % 3 == 0 else [0]:
            clock = task.clocks[matrix]
            if (row := clock - bound - 1) >= 0:
                count = task.pull([task.route(matrix, [row])]).wait()[0].item()
                print(matrix, row, count, file=seen)
            task.push(task.route(matrix, [clock]), [1])
        task.commit(feed.end_step())
        time.sleep(0.02 * held())
task.finish()
"""


def start_cluster(lab, etcd, *program):
    lab.agent(etcd.url, "first", *program, roles="master,worker", cores=1)
    for index in range(3):
        lab.agent(etcd.url, f"server-{index}", roles="server")


def wait_for_tasks(job, count):
    """Until just that many are unfinished, and each has a process and has saved a step."""

    def holds(status):
        tasks = [task for task in status["tasks"] if not task["finished"]]
        works = [t["steps"] and t["pid"] and is_alive(t["pid"]) and not t["leaving"] for t in tasks]
        return len(tasks) == count and all(works)

    return job.wait_for(holds, f"{count} tasks at work")


def grow_and_shrink(lab, etcd, job, *program):
    def add(name):
        return lab.agent(etcd.url, name, *program, roles="worker")

    seen = [wait_for_tasks(job, 1)]
    lost, drained = add("lost"), add("drained")
    seen.append(wait_for_tasks(job, 5))
    lost.kill()
    os.kill(seen[-1]["servers"][0]["pid"], signal.SIGKILL)
    seen.append(wait_for_tasks(job, 3))
    drained.signal(signal.SIGTERM)
    os.kill(seen[-1]["master"]["pid"], signal.SIGKILL)
    seen.append(wait_for_tasks(job, 1))
    assert drained.wait() == 0
    add("lost")
    seen.append(wait_for_tasks(job, 3))
    assert len(seen[-1]["tasks"]) >= 7
    for before, after in zip(seen, seen[1:], strict=False):
        for old in before["tasks"]:
            new = after["tasks"][old["id"]]
            assert all(new[key] >= old[key] for key in ("attempt", "steps", "finished", "clocks"))


def test_counts_are_exact_while_machines_join_leave_and_fail(lab, etcd):
    logs = CountedInput(lab.folder / "logs", rows=12_000, files=600)
    job, released = None, threading.Event()

    def dawdle(request, forward):  # The job must outlast the faults.
        if job and "Starting job" in job.process.output:
            released.wait(1.5)
        return forward()

    start_cluster(lab, etcd)
    with Proxy(start_nginx(lab, logs.folder), dawdle) as proxy:
        files = [f"{proxy.url}/{path.name}" for path in logs.folder.iterdir()]
        shape = {"workers": "1..5", "staleness": 2, "step_rows": 10}
        job = lab.train(**logs.slow_options(data=files, store=etcd.url, agents=4, **shape))
        grow_and_shrink(lab, etcd, job)
        released.set()
        logs.check(job)
    assert "workers 1..5," in job.process.output


@pytest.fixture
def program(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "worker.py").write_text(WORKER)
    (lab.folder / "job.toml").write_text(MATRICES)
    return sys.executable, lab.folder / "worker.py", lab.folder


def run_program(lab, etcd, logs, **options):
    where = {"data": logs.folder, "format": "csv", "label": "click", "store": etcd.url, "agents": 4}
    return lab.train("job.toml", command="run", report_interval_ms=100, **where, **options)


@needs_python
def test_the_bound_holds_for_and_against_custom_workers_that_join(lab, etcd, program):
    logs = CountedInput(lab.folder / "logs", rows=45_000, files=600)
    (lab.folder / "hold").touch()
    start_cluster(lab, etcd, *program)
    job = run_program(lab, etcd, logs, workers="1..5", staleness=1)
    grow_and_shrink(lab, etcd, job, *program)
    (lab.folder / "hold").unlink()
    assert job.finish()["rows_trained"] == logs.rows
    lines = [line for file in lab.folder.glob("seen-*") for line in file.read_text().splitlines()]
    pulled = {tuple(line.split()) for line in lines}
    assert pulled <= {tuple(row) for row in lab.dump()}
    assert {("0", "3"), ("1", "3")} <= {(matrix, count) for matrix, _, count in pulled}


@needs_python
def test_a_job_keeps_its_number_of_workers_unless_it_is_given_a_range(lab, etcd, program, counted):
    start_cluster(lab, etcd, *program)
    job = run_program(lab, etcd, counted)
    job.finish()
    assert "workers 1," in job.process.output
    built_in = lab.train(**counted.options(store=etcd.url, out="counts"))
    counted.check(built_in)
    assert "workers 1," in built_in.process.output


@pytest.mark.parametrize("model", ["lr", "fm", "deep"])
def test_tasks_that_join_train_and_score_each_model(lab, clicks, model):
    report = lab.train(model=model, workers="1..2", **clicks).finish()
    assert report["rows_trained"] == 20_000


def test_a_range_that_cannot_work_is_refused(lab, program):
    for text in "3..2", "0..2", "..2", "1..", "1..2..3", "1..15001":
        done = lab.run("train", "--data", ".", "--out", "model", "--workers", text, check=False)
        assert done.returncode != 0 and "must be MIN..MAX" in done.stderr
    job = lab.train("job.toml", "--", *program, command="run", workers="1..2")
    assert job.process.wait() != 0 and "needs --data" in job.process.output
