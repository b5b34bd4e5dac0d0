#!/usr/bin/env python3
"""Prints a seeded night of preemptions: seconds after launch, `kill` or `pause`, and a host."""

import argparse
import random


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", help="the machines that may be preempted")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--every", type=int, default=30)
    args = parser.parse_args()
    draw = random.Random(args.seed)
    for second in range(args.every, args.seconds, args.every):
        print(second, draw.choice(["kill", "pause"]), draw.choice(args.hosts))


if __name__ == "__main__":
    main()
