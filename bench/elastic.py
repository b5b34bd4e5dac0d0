#!/usr/bin/env python3
"""How soon a job takes up new machines, what they gain, and what that does to its loss.

A job begins on a third of the machines, and the others join once it has trained a part of its
input. Then a job with a fixed number of workers runs on all of them. Each machine is an agent that
is pinned to its share of this process's cores. With fewer cores than machines, neighbours share.
"""

import argparse
import json
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import NIGHTJAR, Etcd, Job, Lab, Process, Status, flags, wait_until  # noqa: E402
from machines import temporary_lab  # noqa: E402


def start_machine(lab: Lab, store: str, index: int, args: argparse.Namespace) -> Process:
    cores = sorted(os.sched_getaffinity(0))
    first = index * len(cores) // args.machines
    own = cores[first : first + max(len(cores) // args.machines, 1)]
    words = flags(store=store, state=lab.folder / f"agent-{index}", cores=len(own))
    agent = lab.start("taskset", "-c", ",".join(map(str, own)), NIGHTJAR, "agent", *words)
    wait_until((lab.folder / "shared-secret").exists, "the secret")
    return agent


def start_job(lab: Lab, store: str, args: argparse.Namespace, **options: object) -> Job:
    data = {"data": args.data.resolve() / "train", "eval": args.data.resolve() / "test"}
    common = {"format": "criteo", "model": args.model, "report_interval_ms": 250}
    return lab.train(*args.options, store=store, **data, **common, **options)


def reach(job: Job, progress: float) -> Status:
    while not (status := job.status()) or status["progress"] < progress:
        assert job.process.running(), job.process.output
        time.sleep(0.5)
    return status


def at_work(status: Status) -> int:
    return sum(task["steps"] > 0 and not task["finished"] for task in status["tasks"])


def measure_speed(job: Job, begin: float, end: float) -> float:
    first, last = reach(job, begin), reach(job, end)
    rows, seconds, cpu = (
        last[key] - first[key] for key in ("rows_trained", "seconds", "cpu_seconds")
    )
    print(
        f"  {at_work(last)} tasks: {rows / seconds:.0f} rows/s, {rows / cpu:.0f} rows a CPU-second;"
        f" longest stall so far {last['longest_stall_seconds']:.2f} s,"
        f" {len(last['timeline'])} processes moved or replaced",
        flush=True,
    )
    return float(rows / seconds)


def finish(job: Job) -> None:
    report = job.finish()
    print(" ", next(line for line in job.process.output.splitlines() if "Starting job" in line))
    print(f"  {report['rows_trained']} rows; held out: {json.dumps(report['eval'])}", flush=True)


def run_elastic(lab: Lab, args: argparse.Namespace) -> int:
    """Returns how many tasks it grew to."""
    store, few = Etcd(lab).url, args.machines // 3
    for index in range(few):
        start_machine(lab, store, index, args)
    job = start_job(lab, store, args, agents=few, workers=args.workers or f"1..{args.machines}")
    before = measure_speed(job, 0.08, 0.25)
    tasks, began = at_work(reach(job, 0)), time.monotonic()
    late = [start_machine(lab, store, index, args) for index in range(few, args.machines)]
    job.wait_for(lambda status: at_work(status) > tasks, "a new task's first step")
    print(f"  a new machine trained after {time.monotonic() - began:.1f} s")
    print(f"  {measure_speed(job, 0.5, 0.85) / before:.2f} times the speed")
    tasks = at_work(reach(job, 0))
    if args.then:
        for agent in late[: 1 if args.then == "kill" else None]:
            agent.signal(signal.SIGKILL if args.then == "kill" else signal.SIGTERM)
        measure_speed(job, 0.85, 0.95)
    finish(job)
    return tasks


def run_fixed(lab: Lab, workers: int, args: argparse.Namespace) -> None:
    store = Etcd(lab).url
    for index in range(args.machines):
        start_machine(lab, store, index, args)
    job = start_job(lab, store, args, agents=args.machines, workers=workers)
    measure_speed(job, 0.5, 0.85)
    finish(job)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data", type=Path, help="with train and test, as `generate ads` makes")
    parser.add_argument("options", nargs="*", help="for `train`, after --")
    parser.add_argument("--machines", type=int, default=9, help="in the end")
    parser.add_argument("--model", default="deep")
    parser.add_argument("--workers", help="MIN..MAX (1 to one for each machine)")
    parser.add_argument("--then", choices=["drain", "kill"], help="all late machines, or one")
    parser.add_argument("--no-fixed", action="store_true", help="leave out the fixed job")
    parser.add_argument("--scratch", type=Path)
    args = parser.parse_intermixed_args()
    print("elastic")
    with temporary_lab(args.scratch) as lab:
        workers = run_elastic(lab, args)
    if not args.no_fixed:
        print("fixed")
        with temporary_lab(args.scratch) as lab:
            run_fixed(lab, workers, args)


if __name__ == "__main__":
    main()
