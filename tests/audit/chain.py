#!/usr/bin/python3
"""Takes a shard's replicas from an audited job several times, and checks the chain of jobs.

Before each loss a worker is paused with its agent, and it wakes once the continuation trains.
Servers have few ports, so that zombie finds the new job's servers at the old job's addresses.
With --patience no shard is lost: machines pause for 40 s, or one stays away for longer than the
job's wait, and there may be no continuation.
With --save-every each loss waits until there is a save point, which may be an earlier job's.
With --resize-to the job is resized in place of each loss, and --rounds adds a fault to each resize.
"""

import argparse
import json
import shutil
import time
from functools import partial
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

from rig import Machine, Rig, Shape, add_folder_option, add_gradients_option, laboratory  # isort: skip
from chain_checks import Chain, broken, describe
from drive import play_round, strike
from faults import DELAYS, FAULTS, LAGS, NEED_MOUNTS, NEED_NETWORK, indexes, machine_with, paused
from harness import NIGHTJAR, Lab, Status, free_range, wait_until
from history import parse_dump
from network import HUB, isolate

ROLES = ["master"] * 2 + ["server"] * 7 + ["worker"] * 3
PAUSE = 40
COLUMNS = 12  # Of a job that is resized: see recorder.py.
DEFAULT_WAIT = 60
# Each of these takes one process, machine or link, or restarts everything with its disks.
ORDINARY = sorted(FAULTS.keys() - NEED_MOUNTS - DELAYS.keys() - LAGS.keys())


def kill_ring(rig: Rig, ring: list[Machine], how_many: int = 3):
    """The machines stay away until the continuation runs, and return with the old job's files.

    If only two do, the third restarts at once. Its disk alone proves nothing.
    """
    rig.signal(SIGKILL, *(pid for machine in ring for pid in machine.processes()))
    for machine in ring:
        machine.kill()
    for machine in ring[how_many:]:
        machine.boot()
    yield
    for machine in ring:
        machine.boot()


def empty_ring(rig: Rig, ring: list[Machine]):
    for _ in kill_ring(rig, ring):
        for machine in ring:
            shutil.rmtree(machine.folder / "servers")
    yield


def pause_ring(rig: Rig, ring: list[Machine]):
    yield from paused(rig, "", *(pid for machine in ring for pid in machine.processes()))


def cut_ring(rig: Rig, ring: list[Machine]):
    """The ring's servers keep running, and reach each other."""
    inside = {rig.network.addresses[machine.index] for machine in ring}
    others = {*rig.network.addresses, HUB} - inside
    rules = {
        (m.index, f"{way} {peer}") for m in ring for way in ("saddr", "daddr") for peer in others
    }
    rig.network.cut(rules)
    yield
    rig.network.heal(rules)


LOSSES = {
    "kill": kill_ring,
    "lone-disk": partial(kill_ring, how_many=2),
    "empty": empty_ring,
    "pause": pause_ring,
    "cut": cut_ring,
}


def await_continuation(rig: Rig, old: Status) -> None:
    def trains() -> bool:
        assert rig.job.process.running(), rig.job.process.output[-1000:]
        now = rig.poller.latest
        return now["job"] != old["job"] and all(task["steps"] for task in now["tasks"])

    wait_until(trains, "the continuation's first steps")


def lose_shard(rig: Rig, how: str, wait: int, draw: Random, companions: bool) -> None:
    if rig.shape.options["save_every"] != "never":
        rig.wait_for(lambda status: status["save_point"], "a save point")
    old = rig.recover()
    shard = draw.choice(old["shards"])
    ring = [machine_with(rig, old["servers"][server]) for server in shard["in_sync"]]
    # The agent wakes last, or it would kill the zombie before that could do any harm.
    sleeper = rig.machine_of(draw.choice(old["tasks"])["pid"])
    agent, *zombies = sleeper.processes()
    agents, master_machine = [agent], rig.machine_of(old["master"]["pid"])
    began = time.time()
    rig.signal(SIGSTOP, agent, *zombies)
    loss = LOSSES[how](rig, ring)
    next(loss)
    rig.say(f"{how}: shard {shard['id']} of job {old['job']}, on {indexes(ring)}")
    if companions:  # They strike at about the time of the swap.
        time.sleep(draw.uniform(0, 1) if how == "empty" else wait + draw.uniform(-1, 1))
        rig.say(companion := draw.choice(["kill the master", "pause the master", "kill `run`"]))
        if companion == "kill the master":
            rig.signal(SIGKILL, rig.poller.latest["master"]["pid"])
        elif companion == "pause the master":
            its_agent, *masters = master_machine.processes()
            rig.signal(SIGSTOP, its_agent, *masters)
            agents, zombies = [*agents, its_agent], [*zombies, *masters]
        else:
            rig.job.process.kill()
            rig.submit()
    facts = {"job": old["job"], "how": how, "wait": 0 if how == "empty" else wait}
    rig.record.add("loss", **facts, t=began, lasted=time.time() - began)
    await_continuation(rig, old)
    rig.say(f"job {rig.poller.latest['job']} trains, and the old job's processes wake")
    rig.signal(SIGCONT, *zombies)
    time.sleep(3)
    next(loss, None)
    time.sleep(1)
    rig.signal(SIGCONT, *agents)
    with rig.calm():
        rig.recover()
    replicas = f"machine-*/servers/{old['job']}"
    wait_until(lambda: not any(rig.lab.folder.glob(replicas)), "the old replicas' deletion", 60)


def resize(rig: Rig, servers: int, faults: list[str], draw: Random) -> None:
    """The faults strike at some moment between the request and the new job's first steps."""
    old, began = rig.recover(), time.time()
    rig.say(f"resize job {old['job']} to {servers} servers")
    command = rig.lab.start(NIGHTJAR, "resize", "--servers", servers, *rig.job.where)
    if faults:
        rig.wait_for(lambda now: now["resize"] or now["job"] != old["job"], "the request")
        time.sleep(draw.choice([0, 0.3, 1.5]) * draw.random())
        strike(rig, faults, 3, draw)
    rig.record.add("resize", servers=servers, t=began, lasted=time.time() - began)
    await_continuation(rig, old)
    rig.say(f"the command exits {command.wait()}: {command.output.strip()}")
    with rig.calm():
        assert len(rig.recover()["shards"]) == servers
    assert command.wait() == 0 or "kill-everything" in faults, command.output


def try_patience(rig: Rig, number: int, draw: Random) -> None:
    status = rig.poller.latest
    ring = [
        machine_with(rig, status["servers"][s]) for s in draw.choice(status["shards"])["in_sync"]
    ]
    rest = [machine for machine in rig.machines if machine not in ring]
    if number % 4 == 3:
        rig.say(f"machine {ring[0].index} stays away for longer than the wait")
        for _ in kill_ring(rig, ring[:1]):
            time.sleep(DEFAULT_WAIT + 10)
    else:
        machines = ring + draw.sample(rest, [0, draw.randrange(len(rest)), len(rest)][number % 4])
        rig.say(f"{indexes(machines)} pause for {PAUSE} s")
        for _ in pause_ring(rig, machines):
            time.sleep(PAUSE)
    with rig.calm():
        rig.recover()


def note_publication(rig: Rig) -> None:
    report = json.loads((rig.job.out / "report.json").read_text())
    versions = json.loads(rig.lab.run("versions", rig.job.out, "--json").stdout)
    rig.record.add(
        "published",
        versions=[version["job"] for version in versions],
        continuations=report["continuations"],
        save_files=[file.name for file in rig.job.out.glob("parts/*-save*")],
        rows=report["rows_trained"],
    )


def record_chain(lab: Lab, options: argparse.Namespace):
    """Returns the records and the published model."""
    draw = Random(options.seed)
    loses_none = options.patience or options.resize_to
    losses = [] if loses_none else options.losses or draw.sample(list(LOSSES), 3)
    wait = DEFAULT_WAIT if options.patience else options.wait
    job = {"staleness": draw.choice([0, 1, 3]), "snapshot_bytes": draw.choice([1, 8]) << 20}
    print(f"Seed {options.seed}: {job}", flush=True)
    job |= {"give_up_after": f"{wait}s", "save_every": options.save_every}
    # Machines that share the loopback share one range of ports.
    first_port, last_port = (7000, 7004) if options.namespaces else free_range(20)
    shape = Shape(
        workers=4,
        seconds=400 if options.patience else 60 + 30 * options.rounds,
        pace=options.pace,
        machines=ROLES,
        gradients=options.gradients,
        sparse=options.sparse,
        namespaces=options.namespaces,
        salted=True,
        columns=COLUMNS if options.resize_to else None,
        options=job | {"seed": options.seed},
        agent_options={"ports": f"{first_port}-{last_port}"},
    )
    ordinary = [name for name in ORDINARY if options.namespaces or name not in NEED_NETWORK]
    rig = Rig(lab, shape)
    rig.recover()
    for number in range(4 * options.patience):
        try_patience(rig, number, draw)
    for servers in options.resize_to:
        resize(rig, servers, draw.sample(ordinary, min(options.rounds, 2)), draw)
    for how in [*losses, None]:
        for _ in range(options.rounds):
            play_round(rig, [draw.choice(ordinary)], 3, draw)
        if how:
            lose_shard(rig, how, wait, draw, companions=options.rounds > 0)
    rig.finish()
    note_publication(rig)
    # A process that trips an assertion is replaced like any other, so only its log tells.
    logs = lab.folder.glob("machine-*/logs/*/*.log")
    assert not [log for log in logs if b"invariant broken" in log.read_bytes()]
    return rig.end_recording(), parse_dump(lab.run("dump", "model").stdout)


def parse_options(words: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--losses", nargs="+", choices=LOSSES, help="at most three (any three)")
    parser.add_argument("--wait", type=int, default=15, help="--give-up-after, in seconds (15)")
    parser.add_argument("--rounds", type=int, default=2, help="other faults in each job (2)")
    parser.add_argument("--patience", action="store_true", help="lose no shard")
    parser.add_argument(
        "--resize-to", nargs="+", type=int, choices=[3, 4, 6], default=[], help="servers, from 4"
    )
    parser.add_argument(
        "--save-every", default="never", metavar="TIME", help="as for `run` (never)"
    )
    parser.add_argument("--pace", type=float, default=Shape.pace, help="seconds for a step (0.02)")
    parser.add_argument("--sparse", action="store_true", help="load a sparse matrix of wide rows")
    add_gradients_option(parser)
    add_folder_option(parser)
    options = parser.parse_args(words)
    options.namespaces = not options.losses or "cut" in options.losses
    if options.resize_to:
        options.namespaces = options.rounds > 0
    return options


def main() -> None:
    options = parse_options()
    if options.namespaces:
        isolate()
    with laboratory(options.folder) as lab:
        chain = Chain(*record_chain(lab, options))
        print(describe(chain), flush=True)
        assert not (found := broken(chain)), found
        print("Every promise about the chain was kept.")


if __name__ == "__main__":
    main()
