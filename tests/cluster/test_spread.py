"""Jobs with machines enough to give each replica a server of its own."""

from pathlib import Path

from harness import parent_of

# Three shards need twelve machines, and one that runs workers counts as a quarter.
ROLES = ["master,server"] * 3 + ["server"] * 7 + ["worker,server"] * 8


def start_agents(lab, etcd):
    agents = [
        lab.agent(etcd.url, f"machine-{i}", roles=roles, cores=1, spares=0)
        for i, roles in enumerate(ROLES)
    ]
    return {agent.pid: agent for agent in agents}


def start_job(lab, etcd, counted):
    return lab.train(**counted.slow_options(store=etcd.url, agents=len(ROLES), servers=3))


def test_a_job_survives_losing_both_backups_of_a_shard_and_then_its_primary(
    lab, brake, etcd, counted
):
    agents = start_agents(lab, etcd)
    job = start_job(lab, etcd, counted)
    status = job.wait_for_progress()
    servers = status["servers"]
    assert (len(status["shards"]), len(servers)) == (3, 9)
    assert len({parent_of(server["pid"]) for server in servers}) == 9
    for server in servers:
        held = {file.name.split(".")[0] for file in Path(server["state_dir"]).glob("shard-*")}
        assert held == {f"shard-{server['id'] % 3}"}

    for victims in ([3, 6], [0]):
        for victim in victims:
            agents[parent_of(servers[victim]["pid"])].kill()
        job.wait_for(lambda now, ids=victims: all(now["servers"][i]["attempt"] > 1 for i in ids))
        status = job.wait_for_progress(since=status)
    assert status["shards"][0]["primary"] != 0
    counted.check(job)


def test_a_spread_job_resumes_when_every_machine_comes_back(lab, brake, etcd, counted):
    agents = start_agents(lab, etcd)
    job = start_job(lab, etcd, counted)
    assert len(job.wait_for_progress()["servers"]) == 9
    for agent in agents.values():
        agent.kill()
    start_agents(lab, etcd)
    counted.check(job)
