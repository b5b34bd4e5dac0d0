#!/usr/bin/python3
"""Scenarios in which a link or a client cannot keep up. That may cost time, and nothing else."""

import argparse
import sys
import time
from functools import partial

from rig import Shape, add_folder_option, audited, laboratory  # isort: skip
from harness import BUILD, NIGHTJAR, Job, Lab, Process, Status, flags
from network import HUB, Network, isolate, limit_link
from scenarios import peak_mib
from store import Store

SERVERS = 4
LINK_MBIT = 200
ROWS = 200_000
# What to generate, and how to train on it. A shard holds 16 to 37 MB.
MODELS: dict[str, tuple[str, dict[str, object]]] = {
    "count": (f"clicks --rows {ROWS} --tail 0.75", {"format": "criteo", "model": "count"}),
    "mf": (
        f"ratings --rows {ROWS} --users 100000 --items 20000",
        {"format": "ratings", "rank": 128},
    ),
}
MOST_SERVER_MIB = 400  # Of which the table takes 32, and the replies 128 and one more.

PAUSING_READER = """
import os, signal, time
from pathlib import Path
import numpy as np
import nightjar

task = nightjar.join()
keys = task.route(0, np.arange(task.job.matrices[0].rows))
if task.id > 0 and task.attempt == 1:
    pulls = [task.pull([keys]) for _ in range(16)]
    task.commit()  # Sends the pulls.
    time.sleep(0.02)
    os.kill(os.getpid(), signal.SIGSTOP)
while not Path("done").exists():
    assert not task.pull([keys]).wait()[0].any()
    Path(f"read-by-{task.id}").touch()
    time.sleep(0.5)
task.finish()
"""


def assert_only_server_1_was_replaced(status: Status) -> None:
    assert status["attempts_replaced"] == 1, status["timeline"]


def generate_logs(model: str, lab: Lab) -> dict[str, object]:
    """Returns the options of a job that trains on them for as long as it is left to."""
    generate, options = MODELS[model]
    lab.run("generate", *generate.split(), "--out", "logs", "--files", 16)
    endless = {"data": "logs/train", "servers": SERVERS, "epochs": 10_000}
    return endless | {"snapshot_bytes": 1 << 24} | options


def await_successor(job: Job, before: Status, lab: Lab) -> list[str]:
    """Server 1 has just been killed. Its successor must catch up at the first try.

    Returns what status said meanwhile about the shards that lacked a replica."""
    began = time.monotonic()
    job.wait_for(lambda now: now["attempts_replaced"] > 0, "the loss")

    said: list[str] = []

    def in_sync(now: Status) -> bool:
        said.extend(now.get("short_shards", []))
        assert_only_server_1_was_replaced(now)
        time.sleep(0.2)
        return bool(now["degraded_shards"] == 0 and now["servers"][1]["pid"])

    whole = job.wait_for(in_sync, "the successor to catch up")
    rows = whole["rows_trained"] - before["rows_trained"]
    logs = [path.read_text() for path in lab.folder.rglob("server-*.log")]
    snapshots = sum(log.count("sending a snapshot") for log in logs)
    seconds = time.monotonic() - began
    print(f"in sync after {seconds:.1f} s and {snapshots} snapshots; {rows} rows were trained")
    assert snapshots <= 3  # One for each of its shards.
    stall = job.wait_for_progress(whole)["longest_stall_seconds"]
    print(f"the longest stall was {stall:.1f} s")
    assert stall < 30, stall
    return said


def saturated_joiner(model: str, lab: Lab) -> None:
    """Sixteen workers keep the servers busy while one of them is replaced, and loses its files."""
    job = lab.train(workers=16, **generate_logs(model, lab))
    status = job.wait_for(lambda now: now["rows_trained"] > 2 * ROWS, "full tables")
    lab.kill_with_its_files(status["servers"][1])
    await_successor(job, status, lab)


def slow_joiner(model: str, lab: Lab) -> None:
    """Training fills the servers' links, and a lost server's successor has half such a link."""
    options = generate_logs(model, lab)
    network = Network(lab, SERVERS + 1)
    store = Store(lab, host=HUB).url

    def start_server_machine(index: int) -> Process:
        words = flags(store=store, state=f"machine-{index}", roles="server", cores=2)
        return lab.start(*network.prefixes[index], NIGHTJAR, "agent", *words)

    agents = [start_server_machine(index) for index in range(SERVERS)]
    lab.agent(store, "hub", roles="master,worker", cores=16)
    job = lab.train(store=store, agents=SERVERS + 1, workers=8, **options)
    status = job.wait_for(lambda now: now["rows_trained"] > ROWS, "full tables")
    for index in range(SERVERS):
        limit_link(index, LINK_MBIT)
    limit_link(SERVERS, LINK_MBIT / 2)
    start_server_machine(SERVERS)
    agents[network.addresses.index(status["servers"][1]["host"])].kill()
    said = await_successor(job, status, lab)
    assert any("MiB to go, and training yields to it" in line for line in said), said


def one_shard_backs_up(lab: Lab) -> None:
    """Server 2 leads two shards, and only one of them has a replica behind a slow link."""
    machines = ["master"] + ["server"] * SERVERS + ["worker"] * 4
    # Smaller pushes are summed at the primary, and then never fill its queue.
    load = {"workers": 4, "seconds": 2, "pace": 0.002, "bulk_keys": 6_000_000, "watch": 2}
    with audited(lab, Shape(machines=machines, namespaces=True, poll_interval=0.3, **load)) as rig:
        slow, lost = (rig.machine_of(server["pid"]) for server in rig.poller.latest["servers"][:2])
        lost.kill()
        rig.wait_for(lambda now: now["shards"][1]["primary"] == 2, "the failover")
        limit_link(slow.index, 80)
        with rig.calm():
            rig.wait_for(lambda now: now["servers"][2]["queued_bytes"] > 32 << 20, "a full queue")
            time.sleep(15)
        assert_only_server_1_was_replaced(rig.poller.latest)
        limit_link(slow.index, 10_000)
        rig.finish()


def lossy_link(lab: Lab) -> None:
    """A link between two servers loses its large packets, as one with a full queue does."""
    machines = ["master"] + ["server"] * (SERVERS + 1) + ["worker"]
    with audited(lab, Shape(machines=machines, namespaces=True, workers=2)) as rig:
        sender, receiver = (rig.machine_of(s["pid"]) for s in rig.poller.latest["servers"][:2])
        losses = {
            (receiver.index, f"saddr {rig.network.addresses[sender.index]} meta length > 300")
        }
        rig.network.cut(losses)
        time.sleep(1.7)  # TCP backs off, so the stream stands still for about 3 s.
        rig.network.heal(losses)
        status = rig.recover()
        assert status["attempts_replaced"] == 0, status["timeline"]
        rig.network.cut(losses)
        with rig.calm():  # The job must get past losses that never end.
            rig.wait_for(lambda now: now["attempts_replaced"] > 0, "a server to move")
            rig.recover()
        rig.network.heal(losses)
        rig.finish()


def paused_readers(lab: Lab) -> None:
    """Four workers each ask for 16 replies of 32 MiB from every server, and pause."""
    (lab.folder / "job.toml").write_text('[[matrix]]\nname = "wide"\nsize = 16384\nwidth = 1024\n')
    lab.env |= {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
    program = [sys.executable, "-c", PAUSING_READER]
    job = lab.train("job.toml", "--", *program, command="run", workers=5, servers=2)
    status = job.wait_for(lambda _: len(list(lab.folder.glob("read-by-*"))) == 5, "all to read")
    peaks = [peak_mib(server["pid"]) for server in status["servers"]]
    print(f"the servers' memory peaked at {max(peaks):.0f} MiB")
    assert max(peaks) < MOST_SERVER_MIB
    replaced = [(entry["role"], entry["cause"]) for entry in status["timeline"]]
    assert replaced == [("worker", "stopped")] * 4
    (lab.folder / "done").touch()
    job.finish()


SCENARIOS = {
    "saturated-joiner-count": partial(saturated_joiner, "count"),
    "saturated-joiner-mf": partial(saturated_joiner, "mf"),
    "slow-joiner-count": partial(slow_joiner, "count"),
    "slow-joiner-mf": partial(slow_joiner, "mf"),
    "one-shard-backs-up": one_shard_backs_up,
    "lossy-link": lossy_link,
    "paused-readers": paused_readers,
}
# For their networks.
NEED_ROOT = {"slow-joiner-count", "slow-joiner-mf", "one-shard-backs-up", "lossy-link"}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    add_folder_option(parser)
    options = parser.parse_args()
    if options.scenario in NEED_ROOT:
        isolate()
    with laboratory(options.folder) as lab:
        SCENARIOS[options.scenario](lab)
