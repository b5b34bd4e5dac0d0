#!/usr/bin/env python3
"""What a worker at a quarter of the speed costs a 16-worker job, from its start to its last row.

Each worker is held to a part of a core, which needs root. With the work shared perfectly, the job
loses 4.7%. A busy host changes what a CPU-second achieves, so a job with equal workers runs at the
same time, and the cost is also given in the CPU-seconds that the workers put to use. Options that
this script does not know go to `train`.
"""

import argparse
import contextlib
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import Lab  # noqa: E402
from machines import Processor, processors, temporary_lab  # noqa: E402


class Speed(NamedTuple):
    rows: float  # In a second.
    cores: float  # That the workers used.


def cpu_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def train(lab: Lab, cpus: list[Processor], args: argparse.Namespace, extra: list[str]) -> Speed:
    shape = {"workers": args.workers, "servers": args.servers, "epochs": args.epochs}
    job = lab.train(*extra, data=args.data.resolve(), format="criteo", **shape)
    status = job.wait_for(lambda now: all(task.get("pid") for task in now["tasks"]))
    pids = [task["pid"] for task in status["tasks"]]
    for cpu, pid in zip(cpus, pids + [each["pid"] for each in status["servers"]], strict=True):
        cpu.run(pid)
    first = job.wait_for(lambda now: now["rows_trained"] > status["rows_trained"])
    began, before = time.monotonic(), {pid: cpu_seconds(pid) for pid in pids}
    after = dict(before)
    while (now := job.status()) and not all(task["finished"] for task in now["tasks"]):
        for pid in pids:
            with contextlib.suppress(OSError):  # It ends with its task.
                after[pid] = max(after[pid], cpu_seconds(pid))
        time.sleep(0.1)
    seconds = time.monotonic() - began
    rows = job.finish()["rows_trained"] - first["rows_trained"]
    return Speed(rows / seconds, (sum(after.values()) - sum(before.values())) / seconds)


def measure(args: argparse.Namespace, extra: list[str], slowdown: float) -> Speed:
    with processors(args.workers + args.servers) as cpus, temporary_lab(args.scratch) as lab:
        for index, cpu in enumerate(cpus):
            cpu.limit(args.cores if index < args.workers else 1)
        cpus[1].limit(args.cores / slowdown)
        return train(lab, cpus, args, extra)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data", type=Path, metavar="DATA", help="Criteo-layout files")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--cores", type=float, default=0.16, help="of a healthy worker")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scratch", type=Path)
    args, extra = parser.parse_known_args()
    costs = []
    for _ in range(args.rounds):
        with ThreadPoolExecutor() as pool:
            even, slowed = pool.map(partial(measure, args, extra), [1, 4])
        costs.append(Speed(1 - slowed.rows / even.rows, 1 - slowed.cores / even.cores))
        print(f"{even.rows:.0f} rows/s on {even.cores:.2f} cores,", end=" ")
        print(f"then {slowed.rows:.0f} on {slowed.cores:.2f}", flush=True)
    rows, cores = map(statistics.median, zip(*costs, strict=True))
    print(f"median cost {rows:.1%} in rows, {cores:.1%} in CPU-seconds")


if __name__ == "__main__":
    main()
