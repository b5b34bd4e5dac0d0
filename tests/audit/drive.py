#!/usr/bin/python3
"""Runs an audited job through seeded rounds of faults, and checks its history.

A round starts a few faults, holds them, ends them, and waits for the job to recover. Every chosen
fault leads one round before any leads a second. The seed fixes the faults, but not the timing.
"""

import argparse
import time
from dataclasses import replace
from pathlib import Path
from random import Random

from rig import Cluster, Rig, Shape, add_folder_option, add_gradients_option, audited, laboratory  # isort: skip
from rig import add_guarded_option  # isort: skip
from faults import DELAYS, FAULTS, GROUPS, LAGS, LOSE_DATA, NEED_MOUNTS, NEED_NETWORK, PROCESSES
from network import isolate

MACHINES = 6
SLACK_SECONDS = 20  # Of input, for each round.
# Two processors for all servers, which the workers overwhelm. Machines are apart, so links encrypt.
SATURATED = {
    "machines": ["server"] * 6 + ["master,worker"] * 3,
    "server_cpus": 2,
    "namespaces": True,
    "disk_bytes": 2 << 30,
}
# Enough machines for three shards to give each replica a server of its own.
SPREAD = {
    "machines": ["server"] * 11 + ["server,worker"] * 4 + ["master"] * 4,
    "servers": 3,
}
LARGE_MODEL = {"workers": 8, "gradients": True, "weights": 32_000_000, "bulk_keys": 150_000}


def plan_rounds(names: list[str], options: argparse.Namespace, draw: Random) -> list[list[str]]:
    leaders: list[str] = []
    count = options.rounds or len(names)
    while len(leaders) < count:
        leaders += draw.sample(names, len(names))
    companions = [name for name in names if name not in LOSE_DATA] or ["kill-task", "kill-master"]
    return [
        [leader, *draw.choices(companions, k=draw.randrange(options.overlap))]
        for leader in leaders[:count]
    ]


def strike(rig: Cluster, names: list[str], hold: float, draw: Random, faults=FAULTS) -> None:
    """Starts these faults, holds them, and ends them."""
    ongoing = []
    for name in names:
        fault = faults[name](rig, Random(draw.random()))
        rig.say(f"{name}: {next(fault)}")
        ongoing.append(fault)
        time.sleep(draw.choice([0, 0.02, 0.2, 1]) * draw.random())
    time.sleep(draw.uniform(0, hold))
    for fault in reversed(ongoing):
        next(fault, None)
        time.sleep(draw.choice([0, 0.5]) * draw.random())
    rig.say("healed")
    for machine in rig.machines:
        assert machine.agent.running(), f"an agent gave up:\n{machine.agent.output[-1000:]}"


def play_round(rig: Rig, names: list[str], hold: float, draw: Random) -> None:
    strike(rig, names, hold, draw)
    with rig.calm():
        rig.recover()


def count_stand_ins(folder: Path) -> int:
    """From the lines that stand_ins.patch adds to the workers' logs."""
    count = sum(log.read_bytes().count(b"stands in") for log in folder.glob("*/logs/**/*.log"))
    print(f"replies that stood in: {count}", flush=True)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--faults", nargs="+", choices=[*GROUPS, *FAULTS], default=list(FAULTS))
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--rounds", type=int, help="(one for each fault)")
    parser.add_argument("--overlap", type=int, default=3, help="the most faults in a round (3)")
    parser.add_argument("--hold", type=float, default=6, help="the longest round, in seconds (6)")
    parser.add_argument("--pace", type=float, default=Shape.pace, help="seconds for a step (0.02)")
    parser.add_argument("--bulk-keys", type=int, default=Shape.bulk_keys, help="a step (5000)")
    parser.add_argument("--local", action="store_true", help="use the embedded store, not agents")
    parser.add_argument("--saturated", action="store_true", help="32M weights, few processors")
    parser.add_argument("--spread", action="store_true", help="a server for each replica")
    parser.add_argument("--sparse", action="store_true", help="load a sparse matrix of wide rows")
    parser.add_argument("--stand-ins", action="store_true", help="needs stand_ins.patch")
    parser.add_argument("--forged", action="store_true", help="also try forgeries of the record")
    add_gradients_option(parser)
    add_guarded_option(parser)
    add_folder_option(parser)
    options = parser.parse_args()
    names = [name for word in options.faults for name in GROUPS.get(word, [word])]
    if options.local and not set(names) <= set(PROCESSES):
        parser.error("--local goes only with --faults processes")
    if options.saturated or (NEED_MOUNTS | NEED_NETWORK) & set(names):
        isolate()

    draw = Random(options.seed)
    rounds = plan_rounds(names, options, draw)
    job = {"staleness": draw.choice([0, 1, 3]), "snapshot_bytes": draw.choice([1, 8]) << 20}
    if options.stand_ins:
        job["staleness"] = 3
    print(f"Seed {options.seed}: {job}", flush=True)
    shape = Shape(
        seconds=len(rounds) * (options.hold + SLACK_SECONDS),
        pace=options.pace,
        bulk_keys=options.bulk_keys,
        gradients=options.gradients,
        sparse=options.sparse,
        stand_ins=options.stand_ins,
        forged=options.forged,
        machines=[] if options.local else ["master,server,worker"] * MACHINES,
        etcd_members=3 if any("etcd" in name for name in names) else 1,
        guarded=options.guarded,
        namespaces=bool(NEED_NETWORK & set(names)),
        bad_disks=bool({*DELAYS, *LAGS} & set(names)),
        own_disks=bool(NEED_MOUNTS & set(names)),
        options=job | {"seed": options.seed},
    )
    if options.saturated:
        shape = replace(shape, **SATURATED, **LARGE_MODEL, pace=0.001, seconds=shape.seconds / 40)
    if options.spread:
        shape = replace(shape, **SPREAD)
    with laboratory(options.folder) as lab, audited(lab, shape) as rig:
        assert len(rig.poller.latest["servers"]) == shape.servers * (3 if options.spread else 1)
        for faults in rounds:
            play_round(rig, faults, options.hold, draw)
        rig.finish()
        if options.stand_ins:
            assert count_stand_ins(lab.folder) > 0


if __name__ == "__main__":
    main()
