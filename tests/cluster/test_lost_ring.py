"""Machines of one ring of servers pause, or go and come back empty."""

import os
import shutil
import signal

import pytest
from harness import is_alive, parent_of, wait_until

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
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4, **ENDLESS))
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
