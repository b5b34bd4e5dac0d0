"""A job that brings its program, and the timeouts of custom workers."""

import os
import random
import shutil
import subprocess
import sys

import pytest
from harness import BUILD, NIGHTJAR, SANITIZED, parent_of, wait_until

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)

MATRIX = '[[matrix]]\nname = "steps"\nrule = "count"\n'
# Counts six steps under its version. After the fourth, it only ticks while the file `hold` exists.
WORKER = """
import os, time, nightjar
from package.version import VERSION
task = nightjar.join()
params, done = task.job.params, task.position.record
while not task.retired and done < 6:
    exec(params.get("each_step", ""))
    redo = task.redo(task.step)
    if redo.summary.end.record == done if redo else done == 4 and os.path.exists(params["hold"]):
        task.tick(0)
        time.sleep(0.05)
    else:
        task.push(task.route(0, [VERSION]), [int(params.get("amount", 1))])
        done += 1
    summary = nightjar.StepSummary(begin=task.position, end=nightjar.Position(0, done))
    task.wait_until_saved(task.commit(summary))
task.finish()
"""


@pytest.fixture
def code(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    folder = lab.folder / "project"
    (folder / "package").mkdir(parents=True)
    (folder / "worker.py").write_text(WORKER)
    (folder / "package/version.py").write_text("VERSION = 1")
    (lab.folder / "job.toml").write_text(f'param.hold = "{lab.folder}/hold"\n{MATRIX}')
    return folder


def start(lab, *params, program=(sys.executable, "worker.py"), **options):
    words = [word for param in params for word in ("--param", param)]
    options = {"code": "project", "workers": 1} | options
    return lab.train("job.toml", *words, "--", *program, command="run", **options)


def start_held(lab, **options):
    (lab.folder / "hold").touch()
    job = start(lab, **options)
    steps = lambda status: [task["steps"] for task in status["tasks"]]  # noqa: E731
    return job, job.wait_for(lambda status: min(steps(status), default=0) > 4)


def counts(lab, model="model"):
    return {int(key): int(count) for _, key, count in lab.dump(model)}


def copies(lab):
    return list(lab.folder.glob("*/job-code/*"))


def stored_code(etcd):
    words = ["--endpoints", etcd.url.removeprefix("etcd://"), "get", "--prefix", "--keys-only"]
    return subprocess.check_output(["etcdctl", *words, "/nightjar/code/"], text=True).split()


def test_a_job_file_names_the_code_and_the_model_records_it(lab, code):
    (code / "worker.py").write_text(f"#!{sys.executable}{WORKER}")
    (code / "worker.py").chmod(0o755)
    (code / "package/version.py").rename(code / "one.py")
    (code / "package/version.py").symlink_to(code / "one.py")
    settings = 'code = "."\nprogram = ["./worker.py"]\n[param]\nhold = "a=é, b"\namount = 2\n'
    (code / "job.toml").write_text(settings + MATRIX)
    report = lab.train(code / "job.toml", command="run", workers=2, param="amount=5").finish()
    assert counts(lab) == {1: 60}
    assert report["params"] == ["amount", "hold"]
    assert report["code"]["command"] == ["./worker.py"] and len(report["code"]["sha256"]) == 64
    assert not copies(lab)


def test_what_is_no_code_is_left_out_so_the_job_resumes(lab, code):
    where = {"out": "project/runs/model", "state": None}
    job, _ = start_held(lab, **where)
    job.process.kill()
    for folder in ".git", "package/__pycache__", "venv":
        (code / folder).mkdir()
        with (code / folder / "large").open("w") as file:
            file.truncate(1 << 30)
    (code / "venv/pyvenv.cfg").touch()
    (lab.folder / "hold").unlink()
    words = "run job.toml --code project --workers 1 --out project/runs/model --".split()
    with (code / "run.log").open("w") as log:
        command = [NIGHTJAR, *words, sys.executable, code / "worker.py"]
        subprocess.run(command, cwd=lab.folder, env=lab.env, stderr=log, check=True)
    assert "Resuming" in (code / "run.log").read_text()
    assert counts(lab, where["out"]) == {1: 6}


def test_an_interpreter_in_the_folder_runs_from_where_it_is(lab, code):
    (code / ".venv/bin").mkdir(parents=True)
    (code / ".venv/bin/python").symlink_to(sys.executable)
    start(lab, program=[".venv/bin/python", "project/worker.py"]).finish()
    assert counts(lab) == {1: 6}


def test_changed_code_is_another_job(lab, code):
    job, _ = start_held(lab)
    job.process.kill()
    (lab.folder / "hold").unlink()
    (code / "package/version.py").write_text("VERSION = 2")
    job = start(lab)
    assert job.process.wait() != 0 and "unfinished job with another 'code'" in job.process.output
    start(lab, fresh=True).finish()
    assert counts(lab) == {2: 6}


def test_mistakes_are_refused_before_anything_starts(lab, code):
    def assert_refused(cause, *params, **options):
        job = start(lab, *params, **options)
        assert job.process.wait() == 2 and cause in job.process.output, job.process.output
        assert not (lab.folder / "state").exists()
        (code / "odd").unlink(missing_ok=True)

    (code / "odd").symlink_to("../job.toml")
    assert_refused("link odd, which leads outside")
    (code / "odd").symlink_to("odd")
    assert_refused("link odd, which leads nowhere")
    os.mkfifo(code / "odd")
    assert_refused("odd, which is not a file")
    with (code / "odd").open("w") as file:
        file.truncate(1 << 36)
    assert_refused("more than 32 MiB, of which odd")
    assert_refused("is not a folder", code="job.toml")
    assert_refused("cannot also be --out", out="project")
    assert_refused("no program './worker.py'", program=["./worker.py"])
    assert_refused("name the worker", program=[])
    assert_refused("must be KEY=VALUE", "depth")
    assert_refused("must be like 90s", step_timeout=30)


def test_the_code_outlives_the_submitter_the_master_and_every_agent_that_had_it(lab, etcd, code):
    (code / "table").write_bytes(random.randbytes(2_500_000))
    plain = [lab.agent(etcd.url, f"plain{n}", "false") for n in range(4)]
    first = lab.agent(etcd.url, "first", roles="worker", allow_code=True)
    job, status = start_held(lab, store=etcd.url, agents=5, workers=2, servers=3)
    assert {parent_of(task["pid"]) for task in status["tasks"]} == {first.pid}
    assert [copy.parts[-3] for copy in copies(lab)] == ["first"]
    job.process.kill()
    shutil.move(code, lab.folder / "moved")
    next(agent for agent in plain if agent.pid == parent_of(status["master"]["pid"])).kill()
    first.kill()
    lab.agent(etcd.url, "second", roles="worker", allow_code=True)
    (lab.folder / "hold").unlink()
    wait_until(lambda: (job.status() or {}).get("state") == "succeeded", "the job's end")
    assert counts(lab) == {1: 12}
    lab.agent(etcd.url, "first", roles="worker", allow_code=True)
    wait_until(lambda: not copies(lab), "the copies to be removed")

    assert len(stored_code(etcd)) == 3
    (lab.folder / "moved/table").unlink()
    start(lab, store=etcd.url, code="moved").finish()
    assert len(stored_code(etcd)) == 1


def test_a_cluster_that_allows_no_code_says_so_without_waiting(lab, etcd, code):
    for n in range(2):
        lab.agent(etcd.url, f"plain{n}", sys.executable, code / "worker.py")
    lab.agent(etcd.url, "no-workers", roles="server", allow_code=True)
    listed = lambda: lab.run("agents", "--store", etcd.url, check=False).stdout  # noqa: E731
    wait_until(lambda: listed().count("ready") == 3, "the agents")
    job = start(lab, store=etcd.url)
    assert job.process.wait() == 1 and "--allow-code" in job.process.output
    assert "Waiting" not in job.process.output and not stored_code(etcd)


def test_another_secret_sends_no_code(lab, etcd, code):
    for n in range(3):
        lab.agent(etcd.url, f"agent{n}", allow_code=True)
    job = start(lab, store=etcd.url, secret_file="other")
    assert job.process.wait() != 0 and "another secret" in job.process.output
    assert not stored_code(etcd) and not copies(lab)


def test_an_agent_that_cannot_unpack_says_why(lab, etcd, code):
    for n in range(2):
        (lab.folder / f"agent{n}").mkdir()
        (lab.folder / f"agent{n}/job-code").touch()
        lab.agent(etcd.url, f"agent{n}", allow_code=True)
    job = start(lab, store=etcd.url, agents=2)
    assert job.process.wait() == 1
    assert "cannot get the job's code: cannot create" in job.process.output
    lab.agent(etcd.url, "sound", allow_code=True)
    job = start(lab, store=etcd.url)
    job.finish()
    assert "Resuming" in job.process.output and counts(lab) == {1: 6}


@pytest.mark.parametrize("attempts", [1, 100])
def test_a_whole_traceback_reaches_the_submitter(lab, etcd, code, attempts):
    calls = "".join(f"def f{n}():\n    f{n + 1}()\n" for n in range(12))
    (code / "faulty.py").write_text(f"{calls}def f12():\n    raise KeyError('no such site')\nf0()")
    for n in range(2):
        lab.agent(etcd.url, f"agent{n}", allow_code=True)
    fault = f"each_step=if task.attempt <= {attempts}: import faulty"
    job = start(lab, fault, store=etcd.url, agents=2)
    assert job.process.wait() == (attempts > 1)
    assert "Traceback (most" in job.process.output
    assert "KeyError: 'no such site'" in job.process.output


def test_first_steps_get_longer_and_a_job_that_timed_out_resumes_with_more_time(lab, code):
    job = start(lab, "each_step=time.sleep(8 * (done == 2))", step_timeout="5s", out="slow-start")
    assert job.finish()["attempts_replaced"] == 0

    slow = "each_step=time.sleep(5 * (done == 5))"
    job = start(lab, slow, step_timeout="1s", start_timeout="1s", report_interval_ms=200)
    assert job.process.wait() == 1 and "a larger --step-timeout" in job.process.output
    job = start(lab, slow, step_timeout="1m", report_interval_ms=200)
    job.finish()
    assert "Resuming" in job.process.output and counts(lab) == {1: 6}
