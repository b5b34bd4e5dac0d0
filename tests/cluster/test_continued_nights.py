"""A series of nights, and a job's secrets, across a continuation."""

import json
import re
import sys

import numpy as np
import pytest
from harness import BUILD, is_alive, wait_until
from test_continuations import Ring, needs_python

ROWS = 20_000

# Counts its secret in each of 40 steps, and then waits while the file `hold` exists.
WORKER = """
import os, time, nightjar
task = nightjar.join()
print("the secret is", task.job.params["pin"], flush=True)
while not task.retired and task.step < 40:
    task.push(task.route(0, [int(task.job.params["pin"])]), [1])
    task.wait_until_saved(task.commit())
while os.path.exists(task.job.params["hold"]):
    time.sleep(0.05)
task.finish()
"""


def write_night(lab, day, first_id):
    """Returns the night's folder and its clicks."""
    draw = np.random.default_rng(day)
    user, ad = (draw.random(ROWS) ** 3 * 3000).astype(int), draw.integers(0, 40, ROWS)
    click = (draw.random(ROWS) < 0.03 + 0.2 * (ad % 4 == 0) + 0.1 * (user % 2)).astype(int)
    folder = lab.folder / f"logs/2024-03-{day:02}"
    folder.mkdir(parents=True)
    lines = (f"{click[n]},r{first_id + n},u{user[n]},a{ad[n]}\n" for n in range(ROWS))
    (folder / "part.csv").write_text("click,request,user,ad\n" + "".join(lines))
    return folder, click.sum()


def has_steps(status):
    serving = all(server["pid"] and is_alive(server["pid"]) for server in status["servers"])
    return serving and status["state"] == "running" and any(t["steps"] for t in status["tasks"])


@pytest.mark.parametrize("model", ["lr", "deep"])
def test_a_series_goes_on_through_a_continued_night(brake, lab, etcd, model):
    ring = Ring(lab, etcd.url)
    options = {"store": etcd.url, "agents": 4, "model": model, "format": "csv", "label": "click"}
    options |= {"id": "request", "ignore": "request", "init": "model", "out": "model"}
    options |= {"workers": 1, "step_rows": 32}  # So that the braked night outlasts a slow test.
    lab.train(data=write_night(lab, 4, 0)[0], **options).finish()

    brake.apply()
    data, clicks = write_night(lab, 5, ROWS)
    job = lab.train(data=data, **options)
    first = job.wait_for(has_steps, "a step")
    job.process.kill()
    ring.wipe(first)
    wait_until(lambda: (job.status() or {}).get("continues") == first["job"], "a continuation")
    report = lab.train(data=data, **options).finish()
    assert (report["rows_trained"], report["clicks"]) == (ROWS, clicks)
    assert len(report["continuations"]) == 1
    assert lab.train(data=data, **options).finish() == report

    # The series remembers the ids of the continued night.
    repeat = lab.train(data=write_night(lab, 6, ROWS + ROWS // 2)[0], **options)
    assert repeat.process.wait() != 0 and "already" in repeat.process.output
    third = lab.train(data=write_night(lab, 7, 3 * ROWS)[0], **options).finish()
    assert third["continuations"] == []
    assert len(json.loads(lab.run("versions", "model", "--json").stdout)) == 3


@needs_python
def test_the_newest_secret_passes_on_and_every_secret_stays_hidden(lab, etcd):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "project").mkdir()
    (lab.folder / "project/worker.py").write_text(WORKER)
    (lab.folder / "job.toml").write_text('[[matrix]]\nname = "pins"\nrule = "count"\n')
    hold = lab.folder / "hold"
    hold.touch()
    ring = Ring(lab, etcd.url, allow_code=True)
    words = ["job.toml", "--", sys.executable, "worker.py"]
    options = {"command": "run", "store": etcd.url, "agents": 4, "workers": 2, "servers": 3}
    options |= {"code": "project", "param": f"hold={hold}", "give_up_after": "1m"}
    job = lab.train(*words, **options, secret="pin=31415926")
    job.wait_for(has_steps, "a step")
    lab.run("cancel", "--store", etcd.url)
    job.process.wait()

    # A new agent has never been told the first secret, which is in its logs all the same.
    ring.hub.kill()
    hub = lab.agent(etcd.url, "hub", roles="master,worker", allow_code=True)
    job = lab.train(*words, **options, secret="pin=27182818")
    first = job.wait_for(has_steps, "a step")
    ring.wipe(first)
    second = job.wait_for(lambda now: now["continues"] and has_steps(now), "a continuation")

    def logs_of(status):
        return lab.run("logs", status["job"], "--store", etcd.url, check=False).stdout

    def check_is_hidden(status):
        assert set(re.findall("the secret is (.*)", logs_of(status))) == {"***"}

    check_is_hidden(first)
    check_is_hidden(second)
    hold.unlink()
    assert "27182818" not in json.dumps(job.finish())
    assert [line[1:] for line in lab.dump()] == [["27182818", "80"]]

    # The store forgets a job's secrets once a later job starts, and the agent when it restarts.
    lab.train(*words, **options, secret="pin=16180339", out="other").finish()
    hub.kill()
    lab.agent(etcd.url, "hub", roles="master,worker", allow_code=True)
    wait_until(lambda: "the secret is" in logs_of(second), "the new agent's answer")
    check_is_hidden(second)
