"""A job has one version of its program."""

import contextlib
import os
import shutil
import signal
import sys
from pathlib import Path

import pytest
from harness import BUILD, ROOT, SANITIZED, wait_until

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)

JOB = '[[matrix]]\nname = "versions"\nrule = "count"\n'
# Counts its steps under its version. It stops after the first while the file `stop` exists.
WORKER = """
import os, nightjar, helper
task = nightjar.join()
while task.step < 2:
    task.push(task.route(0, [VERSION + helper.VERSION]), [1])
    task.wait_until_saved(task.commit())
    if os.path.exists("stop"):
        task.fail("stopped")
task.finish()
"""
RUN_PATH = "import runpy; runpy.run_path('code/worker.py')"
# The helper's own module never enters sys.modules.
LOAD_BY_PATH = """
import importlib.util, sys, types
spec = importlib.util.spec_from_file_location('by_path', 'code/helper.py')
loaded = importlib.util.module_from_spec(spec)
spec.loader.exec_module(loaded)
sys.modules['helper'] = types.SimpleNamespace(VERSION=loaded.VERSION)
exec(open('code/worker.py').read())
"""


def deploy(lab, folder, script=0, helper=0):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    lab.env["PYTHONDONTWRITEBYTECODE"] = "1"
    (lab.folder / "job.toml").write_text(JOB)
    folder = lab.folder / folder
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "worker.py").write_text(f"VERSION = {script}{WORKER}")
    (folder / "helper.py").write_text(f"VERSION = {helper}")
    return folder / "worker.py"


def start(lab, *program, **options):
    return lab.train("job.toml", "--", *program, command="run", workers=1, **options)


def assert_refused(job, file):
    assert job.process.wait() == 1
    assert f"another version than the job's ('{file}' differs)" in job.process.output
    assert not (job.out / "report.json").exists()


def interrupt(lab, *program):
    (lab.folder / "stop").touch()
    job = start(lab, *program)
    assert job.process.wait() == 1 and "stopped" in job.process.output
    (lab.folder / "stop").unlink()


@pytest.mark.parametrize("changed", ["script", "helper"])
def test_agents_of_two_versions_train_with_one(lab, etcd, changed):
    for number in range(3):
        worker = deploy(lab, f"code{number}", **{changed: number // 2})
        lab.agent(etcd.url, f"agent{number}", sys.executable, worker, cores=1)
    lab.train("job.toml", command="run", store=etcd.url, agents=3, workers=3).finish()
    assert lab.dump() in ([["0", "0", "6"]], [["0", "1", "6"]])


@pytest.mark.parametrize(
    ("command", "change", "file"),
    [
        ("{python} code/worker.py", {"script": 1}, "main"),
        ("cd code; ln -sf ../stop .; {python} -m worker", {"script": 1}, "main"),
        ("{python} code/worker.py", {"helper": 1}, "module helper"),
        ('PYTHONPATH=$PYTHONPATH:code {python} -c "$(cat code/worker.py)"', {"script": 1}, "main"),
        ("PYTHONPATH=$PYTHONPATH:code {python} - < code/worker.py", {"script": 1}, "main"),
        (f'PYTHONPATH=$PYTHONPATH:code {{python}} -c "{RUN_PATH}"', {"script": 1}, "run_path"),
        (f'{{python}} -c "{LOAD_BY_PATH}"', {"helper": 1}, "module by_path"),
    ],
    ids=["script", "dash-m", "helper", "dash-c", "stdin", "run-path", "load-by-path"],
)
def test_a_resume_needs_the_jobs_version(lab, command, change, file):
    program = ["sh", "-c", command.format(python=sys.executable)]
    deploy(lab, "code")
    interrupt(lab, *program)
    deploy(lab, "code", **change)
    assert_refused(start(lab, *program), file)
    deploy(lab, "code")
    job = start(lab, *program)
    job.finish()
    assert "Resuming" in job.process.output
    assert lab.dump() == [["0", "0", "2"]]


def test_an_installed_package_counts_if_it_joins(lab):
    def install(version):
        deploy(lab, "site-packages", script=version)
        lab.env["PYTHONPATH"] += f":{lab.folder}/site-packages"

    program = [sys.executable, "-c", "import worker"]
    install(0)
    interrupt(lab, *program)
    install(1)
    assert_refused(start(lab, *program), "module worker")
    start(lab, *program, fresh=True).finish()
    assert lab.dump() == [["0", "1", "2"]]


def test_an_installed_package_counts_if_the_program_imports_it_through_another(lab):
    def install(file, text):
        path = lab.folder / "site-packages" / file
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)

    worker = deploy(lab, "code")
    lab.env["PYTHONPATH"] += f":{lab.folder}/site-packages"
    (worker.parent / "helper.py").write_text("from outer import VERSION")
    install("outer.py", "from firm.inner import VERSION")
    install("firm/inner/__init__.py", "from .values import VERSION")
    install("firm/inner/values.py", "VERSION = 0")
    unused = ["sitecustomize.py", "firm/other/__init__.py"]
    for file in unused:
        install(file, "VERSION = 0")
    interrupt(lab, sys.executable, worker)
    for file in [*unused, "firm/inner/values.py"]:
        install(file, "VERSION = 1")
    assert_refused(start(lab, sys.executable, worker), "package firm.inner")
    install("firm/inner/values.py", "VERSION = 0")
    start(lab, sys.executable, worker).finish()
    assert lab.dump() == [["0", "0", "2"]]


def test_a_script_that_is_replaced_while_it_loads_starts_again(lab):
    worker = deploy(lab, "code")
    deployed = deploy(lab, "next", script=1)
    swap = f"import shutil; shutil.copy('{deployed}', '{worker}'); VERSION = 0"
    (worker.parent / "helper.py").write_text(swap)
    assert start(lab, sys.executable, worker).finish()["attempts_replaced"] == 1
    assert lab.dump() == [["0", "1", "2"]]


@pytest.mark.parametrize("file", ["main", "libown.so"])
def test_a_compiled_program_outlives_its_master(lab, counted, file):
    """Bytes at the end of an executable or a library change only its digest."""
    shutil.copy(BUILD / "count_clicks", lab.folder / "main")
    maps = Path("/proc/self/maps").read_text().split()
    shutil.copy(next(path for path in maps if "/libm.so" in path), lab.folder / "libown.so")
    program = ["--", "env", f"LD_PRELOAD={lab.folder}/libown.so", "./main"]
    options = counted.options(model=None, step_rows=1, epochs=100, workers=1)
    job_file = ROOT / "examples/cpp_worker/count_clicks.toml"
    job = lab.train(job_file, *program, command="run", **options)
    status = job.wait_for_progress()
    (lab.folder / "new").write_bytes((lab.folder / file).read_bytes() + b"2")
    (lab.folder / "new").chmod(0o755)
    (lab.folder / "new").rename(lab.folder / file)
    os.kill(status["master"]["pid"], signal.SIGKILL)

    def kill_worker():  # A warm spare still has the old version.
        pid = ((job.status() or {}).get("tasks") or [{}])[0].get("pid")
        if pid in lab.living():
            with contextlib.suppress(ProcessLookupError):  # A refused worker ends by itself.
                os.kill(pid, signal.SIGKILL)
        return not job.process.running()

    wait_until(kill_worker, "the job to fail")
    assert_refused(job, file)
