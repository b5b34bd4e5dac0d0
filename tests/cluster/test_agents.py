"""Jobs on several agents, with etcd as the store."""

import os
import signal
import threading
import time
from pathlib import Path

import pytest
from audit import CountedInput
from harness import Etcd, parent_of, wait_until
from storage_servers import Proxy, start_nginx


def start_agents(lab, etcd, count, **options):
    agents = [lab.agent(etcd.url, f"machine-{i}", **options) for i in range(count)]
    return {agent.pid: agent for agent in agents}


def children_of(pid):
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def test_agents_serve_one_job_after_another(lab, etcd):
    agents = start_agents(lab, etcd, 3)
    for night in range(2):
        logs = CountedInput(lab.folder / f"logs-{night}", rows=400 + night, seed=night)
        job = lab.train(store=etcd.url, agents=3, **logs.options())
        logs.check(job)
        assert job.status()["state"] == "succeeded"
    idle = {*agents, etcd.members[0].pid}
    wait_until(lambda: set(lab.living()) == idle, "only agents to remain")
    wait_until(lambda: not list(lab.folder.glob("machine-*/servers/*")), "copies to be removed")


def test_job_outlives_its_terminal_its_masters_machine_and_an_etcd_member(lab, brake, counted):
    etcd = Etcd(lab, size=3)
    agents = start_agents(lab, etcd, 4)
    options = counted.slow_options(store=etcd.url, agents=4)
    job = lab.train(**options)
    status = job.wait_for_progress()
    job.process.kill()
    etcd.members[0].kill()
    agents[parent_of(status["master"]["pid"])].kill()

    job = lab.train(**options)
    job.wait_for(lambda now: now["master"]["attempt"] > status["master"]["attempt"], "a new master")
    counted.check(job)
    assert "Following" in job.process.output


def test_an_outage_of_the_store_replaces_nobody(lab, brake, etcd, counted):
    start_agents(lab, etcd, 3)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=3))
    job.wait_for_progress()
    etcd.members[0].signal(signal.SIGSTOP)
    time.sleep(8)  # Twice the silence after which a master is replaced.
    etcd.members[0].signal(signal.SIGCONT)
    counted.check(job)
    status = job.status()
    assert (status["master"]["attempt"], status["attempts_replaced"]) == (1, 0)


def test_job_resumes_when_every_machine_comes_back(lab, brake, etcd, counted):
    agents = start_agents(lab, etcd, 3)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=3))
    job.wait_for_progress()
    for agent in agents.values():
        agent.kill()
    start_agents(lab, etcd, 3)
    counted.check(job)


@pytest.mark.parametrize("role", ["master", "servers"])
def test_sigterm_drains_a_machine(lab, brake, etcd, counted, role):
    agents = start_agents(lab, etcd, 4, drain_seconds=1000)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    status = job.wait_for_progress()
    process = status["master"] if role == "master" else status["servers"][0]
    leaving = agents[parent_of(process["pid"])]
    leaving.signal(signal.SIGTERM)
    assert leaving.wait() == 0
    status = job.wait_for_progress(since=status)
    assert {entry["cause"] for entry in status["timeline"]} <= {"moved"}
    counted.check(job)


def test_sigterm_to_an_agent_and_all_its_children_drains_too(lab, brake, etcd, counted):
    agents = start_agents(lab, etcd, 4, drain_seconds=1000)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    status = job.wait_for_progress()
    leaving = agents[parent_of(status["servers"][0]["pid"])]
    for pid in [*children_of(leaving.pid), leaving.pid]:
        os.kill(pid, signal.SIGTERM)
    assert leaving.wait() == 0
    status = job.wait_for_progress(since=status)
    assert {entry["cause"] for entry in status["timeline"] if entry["role"] == "server"} == {
        "moved"
    }
    counted.check(job)


def test_a_machine_that_returns_drops_the_files_of_a_server_that_has_moved(lab, etcd, counted):
    agents = start_agents(lab, etcd, 4)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4, epochs=100_000))
    server = job.wait_for_progress()["servers"][0]
    folder = Path(server["state_dir"])
    agents[parent_of(server["pid"])].kill()
    job.wait_for(lambda now: now["servers"][0]["pid"] not in (None, server["pid"]), "a successor")
    assert folder.exists()
    lab.agent(etcd.url, folder.parents[2].name)
    wait_until(lambda: not any(folder.parent.iterdir()), "the old files to be removed")
    job.wait_for_progress(since=job.wait_for(bool))


def test_sigterm_to_a_server_alone_ends_it(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    os.kill(job.wait_for_progress()["servers"][0]["pid"], signal.SIGTERM)
    status = job.wait_for(lambda now: now["timeline"], "a replacement")
    assert [entry["cause"] for entry in status["timeline"]] == ["killed"]
    counted.check(job)


def test_a_late_agent_takes_work_from_shared_machines(lab, brake, etcd):
    logs = CountedInput(lab.folder / "logs", rows=45_000, files=120)
    started, moved = threading.Event(), threading.Event()

    def dawdle(request, forward):  # Or a fast machine ends the job before a task can move.
        if started.is_set():
            moved.wait(0.5)
        return forward()

    start_agents(lab, etcd, 3, cores=1)
    with Proxy(start_nginx(lab, logs.folder), dawdle) as proxy:
        files = [f"{proxy.url}/{path.name}" for path in logs.folder.iterdir()]
        job = lab.train(**logs.slow_options(data=files, store=etcd.url, agents=3))
        wait_until(lambda: "Starting" in job.process.output, "the submission")
        started.set()
        job.wait_for_progress()
        late = lab.agent(etcd.url, "latecomer", cores=3)
        status = job.wait_for(
            lambda now: any(task["pid"] in children_of(late.pid) for task in now["tasks"]), "a move"
        )
        moved.set()
        assert {entry["cause"] for entry in status["timeline"]} == {"moved"}
        logs.check(job)


def test_train_waits_for_enough_machines_to_keep_copies_apart(lab, etcd, counted):
    start_agents(lab, etcd, 3)
    job = lab.train(store=etcd.url, **counted.options(servers=4))
    wait_until(lambda: "need 4 agents" in job.process.output, "the reason for waiting")
    lab.agent(etcd.url, "latecomer")
    counted.check(job)


def test_agents_keep_to_their_roles(lab, brake, etcd, counted):
    masters = lab.agent(etcd.url, "boss", roles="master")
    workers = lab.agent(etcd.url, "hands", roles="worker")
    servers = start_agents(lab, etcd, 3, roles="server")
    job = lab.train(**counted.slow_options(store=etcd.url, agents=5))
    status = job.wait_for_progress()
    assert parent_of(status["master"]["pid"]) == masters.pid
    assert {parent_of(task["pid"]) for task in status["tasks"]} == {workers.pid}
    assert {parent_of(server["pid"]) for server in status["servers"]} == set(servers)

    (lab.folder / "wrong").write_text("not the cluster's secret")
    refused = lab.run("cancel", *job.where, "--secret-file", "wrong", check=False)
    assert refused.returncode == 1 and "another secret" in refused.stderr

    lab.run("cancel", *job.where)
    assert job.process.wait() == 130
    assert job.status()["state"] == "cancelled"
    job = lab.train(**counted.slow_options(store=etcd.url))
    counted.check(job)
    assert "Resuming" in job.process.output


def test_master_that_no_other_agent_can_reach_is_replaced(lab, brake, etcd, counted):
    first = lab.agent(etcd.url, "first", roles="master")
    start_agents(lab, etcd, 3, roles="server,worker")
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4))
    job.wait_for_progress()
    first.kill()
    # It listens on one loopback address, and tells the others to dial another.
    outcast = lab.agent(etcd.url, "outcast", roles="master", listen="127.0.0.1", host="127.0.0.2")
    wait_until(lambda: "started master-0.2 " in outcast.output, "the unreachable master")
    lab.agent(etcd.url, "deputy", roles="master")
    counted.check(job)
    assert job.status()["master"]["attempt"] > 2


def test_a_cluster_whose_first_delegate_is_out_of_reach_forms_around_the_next(lab, etcd, counted):
    outcast = lab.agent(etcd.url, "outcast", roles="master", listen="127.0.0.1", host="127.0.0.2")
    wait_until(lambda: "in the cluster" in outcast.output, "the first delegate")
    start_agents(lab, etcd, 3, roles="server,worker")
    job = lab.train(store=etcd.url, agents=4, **counted.options())
    lab.agent(etcd.url, "deputy", roles="master")
    counted.check(job)


def test_a_servers_agent_holds_memory_from_the_command_until_its_server_starts(lab, etcd, counted):
    def megabytes(agent):
        return int(Path(f"/proc/{agent.pid}/statm").read_text().split()[1]) * 4096 / 1e6

    servers = [lab.agent(etcd.url, f"server-{index}", roles="server") for index in range(2)]
    lab.agent(etcd.url, "boss", roles="master")
    for server in servers:
        wait_until(lambda server=server: "in the cluster" in server.output, "the agent")
    idle = megabytes(servers[0])
    options = counted.options(store=etcd.url, servers=2, weights=25_000_000, agents=4)
    job = lab.train(**options)  # It waits for the fourth agent.
    wait_until(lambda: megabytes(servers[0]) > idle + 190, "the memory")
    lab.agent(etcd.url, "other")
    job.finish()
    assert megabytes(servers[0]) < idle + 190
