"""Small forms of what fails on a thousand machines. They count work, and time nothing."""

import contextlib
import itertools
import json
import signal
import threading
import time

from guarded_etcd import GuardedEtcd
from harness import flags, parent_of, wait_until
from traffic import count_packets, packets_since

DELEGATES = 3


@contextlib.contextmanager
def starved(process):
    """It runs for a third of the time."""
    enough = threading.Event()

    def stutter():
        while not enough.wait(0.02):
            process.signal(signal.SIGSTOP)
            time.sleep(0.04)
            process.signal(signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        enough.set()
        thread.join()


def test_a_crowd_asks_little_of_a_starved_etcd_and_then_leaves_it_alone(lab):
    etcd = GuardedEtcd(lab)
    etcd.demand_passwords()
    options = etcd.options | {"store_login": "login"}
    commands = 0

    def all_are_listed():
        nonlocal commands
        commands += 1
        done = lab.run("agents", "--json", *flags(**options), check=False)
        return done.returncode == 0 and len(json.loads(done.stdout)) == len(agents)

    with starved(etcd.process):
        agents = [lab.agent(name=f"machine-{i}", spares=0, **options) for i in range(40)]
        wait_until(all_are_listed, "every agent")
    assert etcd.logins() <= len(agents) + commands

    def users():
        return [far for _, far in count_packets([one.pid for one in agents]) if far == etcd.address]

    wait_until(lambda: len(users()) <= DELEGATES, "the other agents to leave etcd", patience=30)


def test_an_idle_cluster_writes_nothing_to_etcd(lab, counted):
    etcd = GuardedEtcd(lab)
    for i in range(5):
        lab.agent(name=f"machine-{i}", spares=0, **etcd.options)
    counted.check(lab.train(**counted.options(agents=5, **etcd.options)))
    wait_until(lambda: len(lab.living()) == 1 + 5, "all but etcd and the agents to end")

    def reads():
        return etcd.metric('grpc_server_started_total{grpc_method="Range".*}')

    def writes():
        return etcd.metric("etcd_debugging_mvcc_current_revision")

    before, enough = writes(), reads() + 80
    wait_until(lambda: reads() >= enough, "several rounds of the delegates' reads")
    assert 0 < before == writes()


def test_the_masters_packets_do_not_grow_with_the_workers(lab, etcd, counted):
    machines, workers, reports_a_second = 5, 40, 10
    lab.agent(etcd.url, "master", roles="master")
    for i in range(machines):
        lab.agent(
            etcd.url, f"machine-{i}", roles="server" if i < 3 else "worker", cores=20, spares=0
        )
    job = lab.train(
        **counted.slow_options(store=etcd.url, agents=machines + 1, workers=workers, epochs=1000)
        | {"step_rows": 1}
    )
    master = job.wait_for_progress(job.wait_for_progress())["master"]["pid"]
    pids = [master, parent_of(master)]
    before, start = count_packets(pids), time.monotonic()
    time.sleep(3)
    rate = packets_since(before, pids) / (time.monotonic() - start)
    # Each worker's own report and its acknowledgement would make this many by themselves.
    assert 0 < rate < 2 * workers * reports_a_second


def test_servers_spread_side_by_side_to_machines_that_come_late(lab, etcd, counted):
    servers = 12

    def start_machines(numbers):
        for i in numbers:
            lab.agent(etcd.url, f"machine-{i}", roles="server", cores=1, spares=0)

    def machines(status):
        return {parent_of(server["pid"]) for server in status["servers"]}

    lab.agent(etcd.url, "others", roles="master,worker", cores=4)
    start_machines(range(6))
    job = lab.train(**counted.slow_options(store=etcd.url, agents=7, servers=servers, epochs=1000))
    assert len(machines(job.wait_for_progress())) == 6
    start_machines(range(6, servers))
    job.wait_for(lambda status: status["replaced_by_cause"].get("moved", 0) >= 6, "six moves")
    status = job.wait_for_progress(job.status())
    assert len(machines(status)) == servers
    moves = [entry["seconds"] for entry in status["timeline"] if entry["cause"] == "moved"]
    assert any(one == next for one, next in itertools.pairwise(moves)), "none was decided together"
