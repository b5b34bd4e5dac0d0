#!/usr/bin/python3
"""Weights may be dropped only after 30 days with jobs, not after 30 changes of the date.

One job of 2027-01-04 learns the campaign `weekend`. Then come 32 hourly jobs, all dated 2027-01-05
or 2027-01-06: two sources, whose folders' dates differ by a day, take turns. --control trains the
same files with all those of the 5th first.
"""

import os
import random
import subprocess
import sys
import tempfile

from rig import NIGHTJAR, end

rng = random.Random(1)


def nj(*args):
    return subprocess.run([NIGHTJAR, *args], capture_output=True, text=True, timeout=60)


def write(path, extra):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as out:
        out.write("click,campaign,site\n")
        for _ in range(20000):
            campaign = "weekend" if extra and rng.random() < 0.03 else f"c{rng.randrange(40)}"
            rate = 0.7 if campaign == "weekend" else 0.04 + 0.005 * int(campaign[1:])
            out.write(f"{int(rng.random() < rate)},{campaign},s{rng.randrange(5000)}\n")
    return path


def scores():
    open("probe.csv", "w").write("campaign,site\nweekend,s1\nnever-seen,s1\n")
    return [float(x) for x in nj("predict", "m", "--data", "probe.csv").stdout.split()]


def main():
    hours = [
        f"logs/{source}/2027-01-0{day}/h{hour:02}.csv"
        for hour in range(16)
        for source, day in (("west", 5), ("east", 6))
    ]
    if "--control" in sys.argv:
        hours.sort(reverse=True)
    for path in ["logs/west/2027-01-04/h00.csv"] + hours:
        first = "01-04" in path
        done = nj(
            "train",
            "--data",
            write(path, first),
            "--format",
            "csv",
            "--label",
            "click",
            "--init",
            "m",
            "--out",
            "m",
        )
        if done.returncode != 0:
            print(
                f"could not judge: {path} exits {done.returncode}:",
                done.stderr.strip().splitlines()[-1],
            )
            return 2
        if first:
            before = scores()
    after = scores()
    print(
        f"`weekend` scored {before[0]:.3f} on the 4th, and {after[0]:.3f} after jobs of two more days; "
        f"an unknown campaign scores {after[1]:.3f}"
    )
    return 1 if after[0] == after[1] else 0


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    end(main())
