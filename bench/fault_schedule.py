#!/usr/bin/env python3
"""Prints a night's faults, one on each line: when, what and whom.

The seeded preemptions come at seconds after launch. The aimed faults come at a percentage of the
rows, so that a faster job does not outrun them; `night_log.py await` waits for one.
"""

import argparse
import random

# The share of the rows trained, the fault, and whose machines it hits.
AIMED_FAULTS = (
    (0.13, "destroy", "the first server"),
    (0.25, "pause", "the middle server"),
    (0.35, "destroy", "the master"),
    (0.55, "kill", "every fifth task"),
)


def draw_faults(
    hosts: list[str], seed: int, seconds: int, every: int
) -> list[tuple[int, str, str]]:
    draw = random.Random(seed)
    times = range(every, seconds, every)
    return [(second, draw.choice(["kill", "pause"]), draw.choice(hosts)) for second in times]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", help="the machines that may be preempted")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--every", type=int, default=30)
    args = parser.parse_args()
    for fault in draw_faults(args.hosts, args.seed, args.seconds, args.every):
        print(*fault)
    for share, kind, target in AIMED_FAULTS:
        print(f"{share:.0%}", kind, target)


if __name__ == "__main__":
    main()
