#!/usr/bin/env python3
"""Prints a seeded night of preemptions: seconds after launch, `kill` or `pause`, and a host."""

import argparse
import random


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


if __name__ == "__main__":
    main()
