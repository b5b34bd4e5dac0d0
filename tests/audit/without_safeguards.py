#!/usr/bin/python3
"""Adds the history checker to tests/sim/remove_safeguards.py, and runs that with its options."""

import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "sim"))

import remove_safeguards  # noqa: E402

RUNS = [
    ["scenarios.py", "zombie-worker"],
    ["scenarios.py", "zombie-meets-fence"],
    ["drive.py", "--seed=1", "--faults", "processes", "machines"],
    ["drive.py", "--seed=2", "--faults", "links", "--rounds=8"],
    ["drive.py", "--seed=3", "--faults", "power-loss-everywhere", "--rounds=4", "--overlap=1"],
    ["drive.py", "--seed=4", "--faults", "store-outage", "--rounds=4", "--overlap=1"],
]

# A client asks each new primary what it holds, so real faults almost never bring a duplicate to the
# server's check. This client sends again whatever it has not seen acknowledged.
RESENDING_CLIENT = [
    (
        "src/core/session/shard_link.cc",
        "sent_steps_ = hurried_steps_ = welcome.steps();",
        "sent_steps_ = hurried_steps_ = saved_steps_ > 0 ? saved_steps_ : welcome.steps();",
    ),
    ("src/core/session/shard_link.cc", "Heard(now, welcome.steps());", "Heard(now, sent_steps_);"),
]


def history_checker(source: Path, options: argparse.Namespace) -> Counter[str]:
    """In how many runs each check failed."""
    for target in ("nightjar", "nightjar_python"):
        remove_safeguards.build(source, target, options.jobs)
    env = os.environ | {"NIGHTJAR_BUILD": str(source / "build")}

    def failures(words: list[str]) -> list[str]:
        command = [HERE / words[0], "--folder", source, *words[1:]]
        done = subprocess.run(command, env=env, capture_output=True, text=True)
        print(done.stdout, done.stderr, file=sys.stderr)
        checks = re.findall(r"^  (\w+), \d+ times:", done.stdout, re.MULTILINE)
        return checks or ["the run failed"] * (done.returncode != 0)

    with ThreadPoolExecutor() as pool:
        return Counter(check for checks in pool.map(failures, RUNS) for check in checks)


if __name__ == "__main__":
    safeguards = remove_safeguards.SAFEGUARDS
    safeguards["both duplicate checks"] = safeguards["duplicate check"] + RESENDING_CLIENT
    remove_safeguards.CHECKS["history"] = history_checker
    sys.exit(remove_safeguards.main())
