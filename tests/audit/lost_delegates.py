#!/usr/bin/python3
"""Loses all three delegates for good, time after time. The job must go on without them."""

import argparse
import time
from random import Random
from signal import SIGKILL, SIGSTOP

from rig import Machine, Rig, Shape, add_folder_option, audited, laboratory  # isort: skip
from harness import wait_until
from network import HUB, isolate

WAYS = ["killed", "paused", "cut off", "cut off from etcd"]
OTHERS = ["server"] * 5 + ["worker"] * 2


def lose(rig: Rig, machines: list[Machine], way: str) -> None:
    if way in ("killed", "paused"):
        pids = [pid for machine in machines for pid in machine.processes()]
        rig.signal(SIGKILL if way == "killed" else SIGSTOP, *pids)
        return
    peers = [HUB, *rig.network.addresses] if way == "cut off" else [HUB]
    matches = [f"{end} {peer}" for end in ("saddr", "daddr") for peer in peers]
    rig.network.cut({(machine.index, match) for machine in machines for match in matches})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    add_folder_option(parser)
    options = parser.parse_args()
    isolate()
    draw = Random(options.seed)
    print(f"Seed {options.seed}", flush=True)
    machines = OTHERS + ["master"] * 3 * (len(WAYS) + 1)
    shape = Shape(machines=machines, namespaces=True, seconds=40 * len(WAYS))
    with laboratory(options.folder) as lab, audited(lab, shape) as rig:
        lost: set[Machine] = set()
        for way in draw.sample(WAYS, len(WAYS)):
            wait_until(lambda: len(set(rig.delegates()) - lost) == 3, "three new delegates", 30)
            lose(rig, seated := rig.delegates(), way)
            lost.update(seated)
            # It remembers only the lost delegates, and its work cannot go on without a master.
            other = draw.choice(rig.machines[: len(OTHERS)])
            other.kill()
            other.boot()
            rig.say(f"{[machine.index for machine in seated]} {way}; {other.index} restarted")
            with rig.calm():
                rig.recover()
            rig.say("recovered")
        rig.finish()


if __name__ == "__main__":
    main()
