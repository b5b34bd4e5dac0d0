#!/usr/bin/env python3
"""What a worker at a quarter of the speed costs a 16-worker job. Needs 24 idle cores.

Each worker is pinned to a core, and one shares its core with three spinning processes. With the
work shared perfectly, the job loses 4.7%. Options that this script does not know go to `train`.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


def wait_for_rows(nightjar: Path, state: Path, above: int) -> dict[str, Any]:
    """Returns as soon as the count changes, so that it belongs to this moment."""
    while True:
        words = [str(nightjar), "status", "--json", "--state", str(state)]
        done = subprocess.run(words, capture_output=True)
        if done.returncode == 0 and (status := json.loads(done.stdout))["rows_trained"] > above:
            return dict(status)


def pin(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            os.sched_setaffinity(int(thread.name), cores)
        except ProcessLookupError:
            pass


def rows_per_second(nightjar: Path, state: Path, seconds: float) -> float:
    time.sleep(1)
    first = wait_for_rows(nightjar, state, wait_for_rows(nightjar, state, 0)["rows_trained"])
    start = time.monotonic()
    time.sleep(seconds)
    last = wait_for_rows(nightjar, state, wait_for_rows(nightjar, state, 0)["rows_trained"])
    return float(last["rows_trained"] - first["rows_trained"]) / (time.monotonic() - start)


def measure(nightjar: Path, state: Path, rounds: int, seconds: float) -> None:
    cores = sorted(os.sched_getaffinity(0))
    status = wait_for_rows(nightjar, state, 0)
    for task, core in zip(status["tasks"], cores, strict=False):
        pin(task["pid"], [core])
    for server in status["servers"]:
        pin(server["pid"], cores[len(status["tasks"]) :])
    costs = []
    for _ in range(rounds):
        even = rows_per_second(nightjar, state, seconds)
        spin = ["taskset", "-c", str(cores[0]), "sha1sum", "/dev/zero"]
        spinners = [subprocess.Popen(spin) for _ in range(3)]
        try:
            slowed = rows_per_second(nightjar, state, seconds)
        finally:
            for spinner in spinners:
                spinner.kill()
                spinner.wait()
        costs.append(1 - slowed / even)
        print(f"{even:.0f} rows/s, then {slowed:.0f}: {costs[-1]:.1%}", flush=True)
    print(f"median cost {statistics.median(costs):.1%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data", type=Path, metavar="DATA", help="Criteo-layout files")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--scratch", type=Path)
    args, extra = parser.parse_known_args()
    nightjar = args.build / "nightjar"
    with tempfile.TemporaryDirectory(dir=args.scratch) as name:
        state = Path(name) / "state"
        options = ["--format", "criteo", "--data", args.data, "--out", Path(name) / "model"]
        options += ["--state", state, "--workers", args.workers, "--servers", args.workers // 2]
        options += ["--epochs", 1000]
        words = [str(word) for word in (nightjar, "train", *options, *extra)]
        job = subprocess.Popen(words, stderr=subprocess.DEVNULL)
        try:
            measure(nightjar, state, args.rounds, args.seconds)
        finally:
            job.terminate()
            job.wait()


if __name__ == "__main__":
    main()
