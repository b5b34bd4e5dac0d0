"""A sparse matrix that grows beyond its machines' memory."""

import sys

import pytest
from harness import BUILD, NIGHTJAR, SANITIZED, flags, wait_until

if SANITIZED:
    pytest.skip("a sanitized build cannot run under a limit of memory", allow_module_level=True)

SMALL = 200 << 20
LIMITS = [f"--data={SMALL}", f"--stack={1 << 20}"]  # Threads' stacks count as data.
STEPS = 30
JOB = """
[[matrix]]
name = "wide"
width = 1000
rule = "adagrad"
"""
# Each step adds 8 MB to every server.
WORKER = f"""
import numpy, nightjar
task = nightjar.join()
while task.step < {STEPS}:
    keys = task.route(0, numpy.arange(1000) + 1000 * task.step)
    task.push(keys, numpy.ones((1000, 1000), numpy.float32))
    ends = [nightjar.Position(0, task.step + i) for i in (0, 1)]
    task.wait_until_saved(task.commit(nightjar.StepSummary(*ends, rows=1)))
task.finish()
"""


def test_a_job_that_ran_out_of_memory_resumes_on_larger_machines(lab, etcd):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "job.toml").write_text(JOB)
    lab.agent(etcd.url, "workers", sys.executable, "-c", WORKER, roles="master,worker")
    for i in range(3):
        words = flags(store=etcd.url, state=f"small-{i}", roles="server", memory=SMALL, cores=2)
        lab.start("prlimit", *LIMITS, NIGHTJAR, "agent", *words)
    options = {"store": etcd.url, "agents": 4, "servers": 3, "workers": 1, "step_rows": 1}
    first = lab.train("job.toml", command="run", **options).process
    assert first.wait() != 0
    assert "out of memory" in first.output

    for i in range(2):
        lab.agent(etcd.url, f"large-{i}", roles="server")
    agents = ("agents", "--json", "--store", etcd.url)
    wait_until(lambda: lab.run(*agents).stdout.count('"host"') == 6, "the larger machines")
    second = lab.train("job.toml", command="run", **options)
    assert second.finish()["rows_trained"] == STEPS
    assert "to machines with more memory" in second.process.output
