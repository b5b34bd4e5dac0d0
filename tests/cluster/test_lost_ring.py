"""Machines of one ring of servers pause, or go and come back empty."""

import os
import shutil
import signal
import time

import pytest
from audit import CountedInput
from harness import is_alive, parent_of, wait_until
from storage_servers import Proxy, start_nginx

ENDLESS = {"epochs": 1000}


def start_ring(lab, etcd):
    return [lab.agent(etcd.url, f"machine-{index}", roles="server") for index in range(3)]


def test_a_paused_server_without_a_spare_returns_as_the_same_process(lab, etcd, counted):
    lab.agent(etcd.url, "hub", roles="master,worker")
    start_ring(lab, etcd)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4, **ENDLESS))
    server = job.wait_for_progress()["servers"][0]
    machine = [server["pid"], parent_of(server["pid"])]
    for pid in reversed(machine):
        os.kill(pid, signal.SIGSTOP)
    degraded = job.wait_for(lambda now: now["degraded_shards"] == 3, "the verdict")
    job.wait_for_step(0, degraded)
    for pid in machine:
        os.kill(pid, signal.SIGCONT)
    assert job.wait_for_progress(degraded)["servers"][0]["pid"] == server["pid"]


@pytest.mark.parametrize("erased", ["servers", "."])
def test_a_ring_that_comes_back_empty_publishes_nothing(lab, etcd, counted, erased):
    """An agent that has lost its whole folder is a new machine, so the old one may yet return."""
    lab.agent(etcd.url, "hub", roles="master,worker")
    agents = start_ring(lab, etcd)
    options = counted.slow_options(store=etcd.url, agents=4, give_up_after="never", **ENDLESS)
    job = lab.train(**options)
    pids = [server["pid"] for server in job.wait_for_progress()["servers"]]
    for agent in agents:
        agent.kill()
    wait_until(lambda: not any(map(is_alive, pids)), "the servers to end")
    for machine in list(lab.folder.glob("machine-?")):
        shutil.rmtree(machine / erased)
    start_ring(lab, etcd)
    if erased == "servers":
        assert job.process.wait() == 1
        assert "are gone" in job.process.output and "--fresh" in job.process.output
    else:
        job.wait_for(lambda now: "--fresh" in now["explanation"], "an explanation")
    assert not (job.out / "report.json").exists()
    counted.check(lab.train("--fresh", **counted.options(store=etcd.url, agents=4)))


def test_two_rolled_back_disks_leave_each_row_counted_once(brake, lab, etcd, counted):
    """They lack only steps that were acknowledged while the store was down, so nobody notices."""
    hub = lab.agent(etcd.url, "hub", roles="master,worker")
    agents = [hub, *start_ring(lab, etcd)]
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    status = job.wait_for_progress()
    servers = [server["pid"] for server in status["servers"]]
    disks = [lab.folder / f"machine-{index}/servers" for index in range(2)]

    def log_bytes():
        return sum(len(file.read_bytes().rstrip(b"\0")) for file in disks[0].rglob("shard-0.*"))

    etcd.members[0].signal(signal.SIGSTOP)
    time.sleep(2)  # The master's last save has been sent by now.
    for pid in servers:
        os.kill(pid, signal.SIGSTOP)
    for disk in disks:
        shutil.copytree(disk, disk.with_suffix(".old"))
    old_bytes = log_bytes()
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    # The tasks are in lockstep, so a log grows by this much only if its steps are acknowledged.
    wait_until(lambda: brake.allow_run_up() or log_bytes() > old_bytes + 20_000, "more steps")
    for agent in agents:
        agent.kill()
    pids = [status["master"]["pid"], *servers, *(task["pid"] for task in status["tasks"])]
    wait_until(lambda: not any(map(is_alive, pids)), "the processes to end")
    etcd.members[0].signal(signal.SIGCONT)

    for disk in disks:
        shutil.rmtree(disk)
        disk.with_suffix(".old").rename(disk)
        lab.agent(etcd.url, disk.parent.name, roles="server")
    lab.agent(etcd.url, "hub", roles="master,worker")
    job.wait_for(lambda now: all(shard["serving"] for shard in now["shards"]), "two disks to lead")
    lab.agent(etcd.url, "machine-2", roles="server")
    job.wait_for(lambda now: "that the primary lacks" in str(now["timeline"]), "the third disk")
    counted.check(job)
    assert job.finish()["continuations"] == []


def test_a_new_replica_of_a_warm_start_does_not_read_the_parent(brake, lab, etcd, counted):
    refused = []
    outage = []

    def fail_in_outage(request, forward):
        if not outage:
            return forward()
        refused.append(request.path)
        return 503

    brake.release()
    tonight = CountedInput(lab.folder / "tonight", rows=30_000, seed=2)
    web = start_nginx(lab, lab.folder / "web")
    lab.train(**counted.options(out="web/parent", state=None)).finish()
    lab.train(**tonight.options(out="expected", init="web/parent", state=None)).finish()
    brake.apply()
    lab.agent(etcd.url, "hub", roles="master,worker")
    agents = start_ring(lab, etcd)
    with Proxy(web, fail_in_outage) as proxy:
        job = lab.train(
            **tonight.slow_options(store=etcd.url, agents=4, init=f"{proxy.url}/parent")
        )
        before = job.wait_for_progress()
        outage.append(True)
        for agent in agents[:2]:
            agent.kill()
        for name in ("spare-0", "spare-1"):
            lab.agent(etcd.url, name, roles="server")
        job.wait_for(lambda now: refused or now["attempts_replaced"] >= 2, "the verdicts")
        job.wait_for(lambda now: refused or now["degraded_shards"] == 0, "the new replicas")
        assert not refused
        job.wait_for_progress(before)
        outage.clear()
        job.finish()
    assert sorted(lab.dump("model")) == sorted(lab.dump("expected"))
