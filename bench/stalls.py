#!/usr/bin/env python3
"""Measures how long a training job stalls for each kind of fault, on real processes.

Every machine is an agent on loopback, around a real etcd. The stall is seen from outside: the
longest time in which a worker that the fault spared read no input, by /proc/PID/io. The steps'
times are the workers' own, from the job's status, and are rounded up by as much as a fifth.
Give `deep` the option `--span-steps 1`, or its workers read too seldom for a measurement to end.
"""

import argparse
import os
import random
import signal
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import Etcd, Job, Status  # noqa: E402
from machines import machines_of, send, temporary_lab  # noqa: E402

SETTLED = 2.0  # Seconds of progress that end a measurement.


def bytes_read(pid: int) -> int | None:
    try:
        return int(Path(f"/proc/{pid}/io").read_text().split()[1])
    except OSError:
        return None


def longest_pause(pids: list[int], at_least: float) -> float:
    """Watches for `at_least` seconds, and then until every process has been reading for a while."""
    start = resumed = time.monotonic()
    marks = {pid: (bytes_read(pid) or 0, start) for pid in pids}
    longest = 0.0
    while marks and (now := time.monotonic()) < max(start + at_least, resumed + SETTLED):
        for pid, (before, since) in list(marks.items()):
            count = bytes_read(pid)
            if count is None:
                del marks[pid]
            elif count - before > 4096:  # Wake-ups between threads also count as reads.
                marks[pid] = (count, now)
            longest = max(longest, now - since)
            if now - since > 0.5:
                resumed = now
        assert longest < 60, "the job did not recover"
        time.sleep(0.01)
    return longest


def choose_victims(fault: str, status: Status, draw: random.Random) -> list[int]:
    workers = [task["pid"] for task in status["tasks"]]
    server = draw.choice(status["servers"])["pid"]
    if "master" in fault:
        return [status["master"]["pid"]]
    if "replicas" in fault:
        lost = draw.sample(draw.choice(status["shards"])["in_sync"], 2)
        return machines_of([status["servers"][each]["pid"] for each in lost])
    if "fifth" in fault:
        return machines_of([server, *draw.sample(workers, -(-len(workers) // 5))])
    victim = server if "server" in fault else draw.choice(workers)
    return machines_of([victim]) if "machine" in fault else [victim]


# Name: the signal, and for how long the job is watched at least.
FAULTS = {
    "none": (0, 3),
    "killed-worker": (signal.SIGKILL, 1),
    "killed-server": (signal.SIGKILL, 1),
    "stopped-worker": (signal.SIGSTOP, 3),
    "stopped-server": (signal.SIGSTOP, 3),
    "frozen-worker-machine": (signal.SIGSTOP, 3),
    "frozen-server-machine": (signal.SIGSTOP, 3),
    "frozen-fifth": (signal.SIGSTOP, 5),
    "frozen-two-replicas": (signal.SIGSTOP, 5),
    "killed-master": (signal.SIGKILL, 3),
    "master-outage": (signal.SIGSTOP, 10),
}


def measure(job: Job, fault: str, draw: random.Random) -> tuple[float, int]:
    """The stall, and how many attempts that the fault spared were taken for failed."""
    status = job.wait_for_progress(job.wait_for_progress())
    victims = choose_victims(fault, status, draw)
    if fault == "master-outage":
        victims = machines_of(victims)  # Or its agent would start another at once.
    number, watch = FAULTS[fault]
    time.sleep(draw.random() / 2)
    send(victims, number)
    stall = longest_pause([t["pid"] for t in status["tasks"] if t["pid"] not in victims], watch)
    send(victims, signal.SIGCONT)
    roles = [("worker", status["tasks"]), ("server", status["servers"])]
    harmed = {(role, old["id"]) for role, olds in roles for old in olds if old["pid"] in victims}
    wronged = sum(
        entry["seconds"] > status["seconds"]
        and entry["cause"] != "moved"
        and (entry["role"], entry["id"]) not in harmed
        for entry in job.wait_for_progress()["timeline"]
    )
    time.sleep(3 if "frozen" in fault or "master" in fault else 0.5)  # Work moves back.
    return stall, wronged


def slowest_steps(before: Status, after: Status) -> tuple[float, float]:
    """The time that 1% of the steps in between reached, and the longest."""
    earlier = {bucket["up_to_seconds"]: bucket["steps"] for bucket in before["step_times"]}
    times = sorted(
        bucket["up_to_seconds"]
        for bucket in after["step_times"]
        for _ in range(bucket["steps"] - earlier.get(bucket["up_to_seconds"], 0))
    )
    return times[len(times) * 99 // 100], times[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", required=True, help="Criteo-layout logs, read over and over")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repeats", type=int, default=20)
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warm-rows", type=int, default=0, help="to train before the first fault")
    parser.add_argument("train", nargs="*", help="after `--`: more options of `nightjar train`")
    options = parser.parse_args()
    draw = random.Random(options.seed)
    with temporary_lab() as lab:
        store = Etcd(lab).url
        lab.agent(store, "seat", roles="master")
        for index in range(options.workers + options.servers):
            lab.agent(store, f"machine-{index}", cores=1, roles="server,worker")
        job = lab.train(
            *options.train,
            store=store,
            data=Path(options.data).resolve(),
            format="criteo",
            epochs=100_000,
            workers=options.workers,
            servers=options.servers,
        )
        while job.wait_for_progress()["rows_trained"] < options.warm_rows:
            time.sleep(1)
        time.sleep(3)
        heads = f"{'fault':24}{'median s':>10}{'worst s':>10}{'wrongly replaced':>18}"
        print(f"{heads}{'slowest 1% s':>14}{'longest s':>11}{'load':>8}")
        for fault in options.faults:
            before = job.wait_for_progress()
            runs = [measure(job, fault, draw) for _ in range(options.repeats)]
            stalls, wronged = zip(*runs, strict=True)
            row = f"{statistics.median(stalls):10.2f}{max(stalls):10.2f}{sum(wronged):18}"
            slow, longest = slowest_steps(before, job.wait_for_progress())
            row += f"{slow:14.2f}{longest:11.2f}"
            print(f"{fault:24}{row}{os.getloadavg()[0]:8.0f}", flush=True)


if __name__ == "__main__":
    main()
