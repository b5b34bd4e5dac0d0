"""A job loses all machines of a shard, and a continuation takes over."""

import base64
import json
import os
import re
import shutil
import signal
import sys
import time

import pytest
from audit import CountedInput
from harness import BUILD, ROOT, SANITIZED, is_alive, parent_of, wait_until
from storage_servers import Proxy, start_nginx

TORCH = ROOT / os.environ.get("NIGHTJAR_TORCH_PYTHON", ".tools/torch/bin/python")
needs_python = pytest.mark.skipif(SANITIZED, reason="a sanitized build has no Python module")

# Counts each of its first 40 steps, and then waits while the file `hold` exists.
WORKER = """
import os, time, nightjar
task = nightjar.join()
while not task.retired and task.step < 40:
    task.push(task.route(0, [task.step]), [1])
    task.wait_until_saved(task.commit())
while os.path.exists(task.job.params["hold"]):
    time.sleep(0.05)
task.finish()
"""


class Ring:
    """A machine for the master and the workers, and three for servers, which can be replaced."""

    def __init__(self, lab, url, **hub):
        self.lab, self.url, self.made = lab, url, 0
        self.hub = lab.agent(url, "hub", **{"roles": "master,worker"} | hub)
        self.add()

    def add(self, count=3):
        names = [f"machine-{self.made + index}" for index in range(count)]
        self.agents = {name: self.lab.agent(self.url, name, roles="server") for name in names}
        self.made += count

    def lose(self, status):
        for agent in self.agents.values():
            agent.kill()
        pids = [server["pid"] for server in status["servers"] if server["pid"]]
        wait_until(lambda: not any(map(is_alive, pids)), "the servers to end")

    def replace(self, status, count=3):
        self.lose(status)
        self.add(count)

    def wipe(self, status):
        """The same machines come back without their replicas, so there is nothing to wait for."""
        self.lose(status)
        for name in self.agents:
            shutil.rmtree(self.lab.folder / name / "servers")
            self.agents[name] = self.lab.agent(self.url, name, roles="server")


def await_continuation(job, of):
    job.wait_for(lambda now: now["continues"] == of["job"], "a continuation")
    return job.wait_for_progress()


def listed_jobs(lab, etcd):
    return json.loads(lab.run("jobs", "--all", "--json", "--store", etcd.url).stdout)


def report_of(job):
    return json.loads((job.out / "report.json").read_text())


def test_by_default_a_lost_ring_is_given_up_after_a_minute(brake, lab, etcd, counted):
    ring = Ring(lab, etcd.url)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    first = job.wait_for_progress()
    assert first["continues"] is None
    lost_at = time.monotonic()
    ring.replace(first)
    job.wait_for(lambda now: "starts the job over 60 s" in now["explanation"], "the outlook")
    second = await_continuation(job, first)
    assert time.monotonic() - lost_at > 58
    counted.check(job)

    report = report_of(job)
    (entry,) = report["continuations"]
    assert (entry["job"], entry["continues"]) == (second["job"], first["job"])
    assert "all copies of shard" in entry["cause"] and entry["save_point"] is None
    assert first["rows_trained"] <= entry["rows_trained_again"] < counted.rows
    assert report["model"]["job"]["id"] == first["job"] and report["longest_stall_seconds"] > 55
    assert f"Job {second['job']} continues it from the beginning" in job.process.output
    new, old = listed_jobs(lab, etcd)
    assert (new["state"], old["state"], old["resumable"]) == ("succeeded", "failed", False)
    assert f"Job {second['job']} continues it" in old["explanation"]
    again = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    assert again.finish() == report and "already finished" in again.process.output


def test_a_ring_that_pauses_for_40_s_is_waited_for(brake, lab, etcd, counted):
    ring = Ring(lab, etcd.url)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    first = job.wait_for_progress()
    ring.add()
    servers = [server["pid"] for server in first["servers"]]
    pids = [*map(parent_of, servers), *servers]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(40)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    counted.check(job)
    assert report_of(job)["continuations"] == []


def test_it_waits_for_room_and_needs_no_command(brake, lab, etcd, counted):
    ring = Ring(lab, etcd.url)
    options = counted.slow_options(store=etcd.url, agents=4, give_up_after="10s")
    job = lab.train(**options)
    first = job.wait_for_progress()
    job.process.kill()
    ring.lose(first)
    time.sleep(15)
    waiting = wait_until(job.status, "a status")
    assert waiting["job"] == first["job"] and "once machines have room" in waiting["explanation"]
    ring.add(2)
    wait_until(lambda: (job.status() or {}).get("continues"), "a continuation")
    follower = lab.train(**options)
    wait_until(lambda: "continues it" in follower.process.output, "the command to follow")
    counted.check(follower)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_master_that_is_lost_before_its_swap_starts_no_second_one(
    brake, lab, etcd, counted, fault
):
    victims = []

    def strike_at_the_new_record(request, forward):
        keys = map(base64.b64decode, re.findall(rb'"key":"([^"]*)"', request.body))
        if victims and b"compare" in request.body and any(key.endswith(b"/spec") for key in keys):
            os.kill(victims.pop(), fault)
        return forward()

    with Proxy(etcd.url.removeprefix("etcd://"), strike_at_the_new_record) as store:
        ring = Ring(lab, store.url.replace("http", "etcd"))
        job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
        first = job.wait_for_progress()
        lab.agent(etcd.url, "next-hub", roles="master")
        victims.append(first["master"]["pid"])
        ring.wipe(first)
        second = await_continuation(job, first)
        assert not victims
        if is_alive(first["master"]["pid"]):
            os.kill(first["master"]["pid"], signal.SIGCONT)
        counted.check(job)
    assert [each["job"] for each in listed_jobs(lab, etcd)] == [second["job"], first["job"]]


def test_the_first_id_cancels_the_continuation_and_the_command_resumes_that(
    brake, lab, etcd, counted
):
    ring = Ring(lab, etcd.url)
    options = counted.slow_options(store=etcd.url, agents=4)
    job = lab.train(**options)
    first = job.wait_for_progress()
    ring.wipe(first)
    second = await_continuation(job, first)
    lab.run("cancel", first["job"], "--store", etcd.url)
    assert job.process.wait() == 130 and not (job.out / "report.json").exists()

    # The cluster forgets the first job, whose plan the continuation still needs.
    brake.release()
    for index in range(3):
        lab.train(**counted.options(store=etcd.url, out=f"other-{index}")).finish()
    assert lab.run("status", first["job"], "--store", etcd.url, check=False).returncode != 0
    resumed = lab.train(**options)
    counted.check(resumed)
    assert "Resuming" in resumed.process.output
    assert [entry["job"] for entry in report_of(job)["continuations"]] == [second["job"]]


def test_the_deadline_and_the_queue_pass_on(brake, lab, etcd, counted):
    ring = Ring(lab, etcd.url)
    options = counted.slow_options(store=etcd.url, agents=4)
    job = lab.train(**options, deadline="1h", priority=7, owner="ads")
    first = job.wait_for_progress()
    queued = lab.train(**counted.options(store=etcd.url, agents=4))
    wait_until(lambda: "Queued" in queued.process.output, "the queue")
    before = listed_jobs(lab, etcd)[0]
    ring.wipe(first)
    second = await_continuation(job, first)
    running, waiting, _ = listed_jobs(lab, etcd)
    assert running == before | {"job": second["job"]} and waiting["state"] == "waiting"
    queued.process.kill()

    follower = lab.train(**options, deadline="3s")
    assert (follower.process.wait(), job.process.wait()) == (1, 1)
    assert "deadline passed" in job.process.output


def test_a_job_beside_another_is_continued_on_the_machines_that_it_is_lent(
    brake, lab, etcd, counted
):
    agents = [lab.agent(etcd.url, f"machine-{index}") for index in range(10)]
    options = counted.slow_options(store=etcd.url, agents=10, give_up_after="10s")
    job = lab.train(**options)
    first = job.wait_for_progress()
    other = lab.train(**options, out="other")
    other.wait_for(lambda now: now["job"] != first["job"] and now["rows_trained"], "both jobs")
    job.where = [first["job"], *job.where]
    holders = {parent_of(server["pid"]) for server in job.wait_for_progress()["servers"]}
    for agent in agents:
        if agent.pid in holders:
            agent.kill()
    wait_until(lambda: "continues it" in job.process.output, "a continuation")
    counted.check(job)
    counted.check(other)
    assert (len(report_of(job)["continuations"]), report_of(other)["continuations"]) == (1, [])


def test_a_chain_ends_after_three_continuations_until_its_command_is_repeated(
    brake, lab, etcd, counted
):
    ring = Ring(lab, etcd.url)
    options = counted.slow_options(store=etcd.url, agents=4)
    job = lab.train(**options)
    status = job.wait_for_progress()
    ids = [status["job"]]
    for _ in range(3):
        ring.wipe(status)
        status = await_continuation(job, status)
        ids.append(status["job"])
    ring.wipe(status)
    assert job.process.wait() == 1 and "It has had 3 continuations" in job.process.output
    assert not (job.out / "report.json").exists()
    counted.check(lab.train(**options))
    assert [entry["continues"] for entry in report_of(job)["continuations"]] == ids


def test_a_warm_start_with_logins_and_a_range_of_workers_adds_its_rows_once(
    brake, lab, etcd, counted
):
    (lab.folder / "users").write_text("night:{PLAIN}jar\n")
    (lab.folder / "web").mkdir()
    tonight = CountedInput(lab.folder / "web/tonight", rows=30_000, seed=2)
    login = f"auth_basic closed; auth_basic_user_file {lab.folder}/users;"
    web = start_nginx(lab, lab.folder / "web", extra=f"location /tonight {{ {login} }}")
    data = [
        f"{web.replace('//', '//night:jar@')}/tonight/{file.name}"
        for file in sorted(tonight.folder.iterdir())
    ]
    brake.release()
    for out in ("model", "expected"):
        lab.train(**counted.options(out=out, state=None)).finish()
    lab.train(**tonight.options(out="expected", init="expected", state=None)).finish()

    brake.apply()
    ring = Ring(lab, etcd.url)
    options = {"store": etcd.url, "agents": 4, "init": "model", "workers": "1..4", "data": data}
    job = lab.train(**tonight.slow_options(**options))
    ring.wipe(job.wait_for_progress())
    report = job.finish()
    assert report["rows_trained"] == tonight.rows and len(report["continuations"]) == 1
    assert sorted(lab.dump("model")) == sorted(lab.dump("expected"))


def test_a_loss_during_the_export_publishes_one_version_and_leaves_no_parts(lab, etcd, counted):
    ring, stalls = Ring(lab, etcd.url), [True]

    def hold_one_shard(request, forward):
        is_held = stalls and request.command == "PUT" and "shard2-server" in request.path
        return 503 if is_held else forward()

    with Proxy(start_nginx(lab, lab.folder / "web"), hold_one_shard) as web:
        options = {"store": etcd.url, "servers": 3, "save_every": "never"}
        job = lab.train(**counted.options(**options, out=f"{web.url}/model"))
        job.out = lab.folder / "web/model"
        first = job.wait_for(lambda now: now["state"] == "exporting", "the export")
        old = wait_until(lambda: set(job.out.glob("parts/*shard0*.weights")), "a part")
        ring.wipe(first)
        stalls.clear()
        counted.check(job)
    assert report_of(job)["continuations"][0]["rows_trained_again"] == counted.rows
    assert len(json.loads(lab.run("versions", job.out, "--json").stdout)) == 1
    assert not any(part.exists() for part in old)


def test_a_local_job_whose_replicas_are_deleted_starts_over(brake, lab, counted):
    job = lab.train(**counted.slow_options())
    first = job.wait_for_progress()
    job.process.signal(signal.SIGINT)
    job.process.wait()
    for file in lab.folder.glob("state/servers/*/*/shard-1.*"):
        file.unlink()
    counted.check(lab.train(**counted.slow_options()))
    assert [entry["continues"] for entry in report_of(job)["continuations"]] == [first["job"]]
    assert not list(lab.folder.glob("state/servers/*"))


@needs_python
def test_a_custom_worker_is_continued_only_if_it_asks(lab, etcd):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "project").mkdir()
    (lab.folder / "project/worker.py").write_text(WORKER)
    (lab.folder / "job.toml").write_text('[[matrix]]\nname = "steps"\nrule = "count"\n')
    hold = lab.folder / "hold"
    hold.touch()
    ring = Ring(lab, etcd.url, allow_code=True)
    words = ["job.toml", "--", sys.executable, "worker.py"]
    options = {"command": "run", "store": etcd.url, "agents": 4, "workers": 2, "servers": 3}
    options |= {"code": "project", "param": f"hold={hold}"}
    job = lab.train(*words, **options)
    ring.wipe(job.wait_for(lambda now: any(task["steps"] for task in now["tasks"]), "steps"))
    assert job.process.wait() == 1 and "--give-up-after" in job.process.output

    hold.unlink()
    report = lab.train(*words, **options, give_up_after="1m").finish()
    assert len(report["continuations"]) == 1
    assert sorted((int(key), int(count)) for _, key, count in lab.dump()) == [
        (step, 2) for step in range(40)
    ]


@pytest.mark.parametrize("model", ["deep", "module"])
def test_a_network_counts_its_rows_and_clicks_once(brake, lab, etcd, clicks, model):
    words, options = [], {"model": "deep"}
    if model == "module":
        if SANITIZED or not TORCH.exists():
            pytest.skip("needs PyTorch, which cannot load a sanitized module")
        lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
        words = [ROOT / "examples/torch_clicks.toml", "--", TORCH, "torch_clicks.py"]
        options = {"command": "run", "code": ROOT / "examples", "param": "width=8"}
    ring = Ring(lab, etcd.url, allow_code=True)
    shape = {"workers": 1, "servers": 3, "staleness": 0, "step_rows": 32}
    job = lab.train(*words, store=etcd.url, agents=4, **shape, **clicks, **options)
    ring.wipe(job.wait_for_progress())
    report = job.finish()
    labels = [line[0] for file in clicks["data"].glob("*.tsv") for line in file.open()]
    assert (report["rows_trained"], report["clicks"]) == (len(labels), labels.count("1"))
    assert len(report["continuations"]) == 1


@pytest.mark.parametrize("value", ["9s", "0", "60", "soon"])
def test_a_wait_that_is_too_short_or_no_time_is_refused(lab, counted, value):
    job = lab.train(**counted.options(give_up_after=value))
    assert job.process.wait() == 2 and "from 10s to 1000h, or never" in job.process.output
