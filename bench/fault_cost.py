#!/usr/bin/env python3
"""Measures what a silent machine costs a job whose servers are the bottleneck.

Every machine is an agent on loopback. All servers share the first core, so that a step takes about
half a second. The cost is in seconds of the whole job, found in two ways: from the rows trained,
against the calm stretches around the fault, and from the time in which no server had work to do.
The second holds up better on a machine that has other load.
"""

import argparse
import contextlib
import os
import random
import signal
import statistics
import sys
import time
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import Etcd, Job, Lab, Status, parent_of  # noqa: E402
from machines import machines_of, send, temporary_lab  # noqa: E402

FAULTS = ["none", "worker", "fifth", "server", "worker-after-late-report"]
SAMPLE_SECONDS = 0.01


@dataclass
class Stretch:
    start: Status
    end: Status
    idle: list[float]  # When no server had work, in seconds from the start.
    idle_seconds: float

    @property
    def seconds(self) -> float:
        return float(self.end["seconds"] - self.start["seconds"])

    @property
    def rows(self) -> int:
        return int(self.end["rows_trained"] - self.start["rows_trained"])

    @property
    def ticks(self) -> float:
        before, after = (
            statistics.mean(t["clocks"][0] for t in s["tasks"]) for s in (self.start, self.end)
        )
        return float(after - before)


def has_work(pid: int) -> bool:
    try:
        stats = [(task / "stat").read_text() for task in Path(f"/proc/{pid}/task").iterdir()]
    except OSError:
        return False
    return any(stat.rpartition(")")[2].split()[0] == "R" for stat in stats)


def fresh_status(job: Job) -> Status:
    """Returns just as the count of rows changes, so that the count belongs to this moment."""
    stale = job.wait_for(lambda status: status)
    return job.wait_for(lambda status: status["rows_trained"] > stale["rows_trained"])


def watch(job: Job, start: Status, seconds: float) -> Stretch:
    idle, samples, began = [], 0, time.monotonic()
    while (elapsed := time.monotonic() - began) < seconds:
        samples += 1
        if not any(has_work(server["pid"]) for server in start["servers"]):
            idle.append(elapsed)
        time.sleep(SAMPLE_SECONDS)
    return Stretch(start, fresh_status(job), idle, len(idle) / samples * seconds)


def choose_victims(fault: str, status: Status, draw: random.Random) -> list[int]:
    entries = status["servers" if fault == "server" else "tasks"]
    pids: list[int] = [entry["pid"] for entry in entries if entry["pid"]]  # Some may be moving.
    draw.shuffle(pids)
    victims: set[int] = set()
    for pid in pids:
        if len(victims.intersection(pids)) >= {"none": 0, "fifth": len(pids) // 5}.get(fault, 1):
            break
        with contextlib.suppress(FileNotFoundError):
            victims.update(machines_of([pid]))
    return sorted(victims)


def delay_report(agent: int) -> None:
    send([agent], signal.SIGSTOP)
    time.sleep(2)
    send([agent], signal.SIGCONT)


def inject(job: Job, fault: str, start: Status, seconds: float, draw: random.Random) -> Stretch:
    victims = choose_victims(fault, start, draw)
    time.sleep(delay := draw.random())
    send(victims, signal.SIGSTOP)
    stretch = watch(job, start, seconds)
    send(victims, signal.SIGCONT)
    roles = {"worker": start["tasks"], "server": start["servers"]}
    spans: dict[str, list[float]] = {"verdicts": [], "WRONG verdicts": [], "idle": stretch.idle}
    for entry in stretch.end["timeline"]:
        if (at := entry["seconds"] - start["seconds"] - delay) > 0 and entry["cause"] != "moved":
            harmed = roles[entry["role"]][entry["id"]]["pid"] in victims
            spans["verdicts" if harmed else "WRONG verdicts"].append(at)
    words = [f"{name} {at[0]:.2f} to {at[-1]:.2f} s" for name, at in spans.items() if at]
    print(" ", ", ".join(words), file=sys.stderr)
    return stretch


def measure(job: Job, fault: str, options: argparse.Namespace, draw: random.Random) -> None:
    calms: list[Stretch] = []
    faulted: list[Stretch] = []
    for _ in range(options.repeats):
        status = job.wait_for_progress()
        if fault == "worker-after-late-report":
            delay_report(parent_of(status["servers"][0]["pid"]))
        calms.append(watch(job, fresh_status(job), options.seconds / 2))
        faulted.append(inject(job, fault, calms[-1].end, options.seconds, draw))
    rate = sum(calm.rows for calm in calms) / sum(calm.seconds for calm in calms)
    lost = statistics.mean(stretch.seconds - stretch.rows / rate for stretch in faulted)
    idle = [stretch.idle_seconds for stretch in faulted]
    tick = sum(calm.seconds for calm in calms) / sum(calm.ticks for calm in calms)
    causes = {cause: n for cause, n in faulted[-1].end["replaced_by_cause"].items() if n}
    print(
        f"{fault}: {rate / 1e6:.2f}M rows/s, {options.workers * options.step_rows / rate:.2f} s a"
        f" whole step, {tick:.2f} s a tick; lost {lost:.2f} s a fault;"
        f" servers idle {statistics.mean(idle):.2f} s (worst {max(idle):.2f});"
        f" replaced so far {causes}",
        flush=True,
    )


def start_job(lab: Lab, options: argparse.Namespace) -> Job:
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    store = Etcd(lab).url
    lab.agent(store, "seat", roles="master")
    for index in range(options.workers):
        lab.agent(store, f"worker-{index}", cores=1, roles="worker")
    os.sched_setaffinity(0, [first])
    for index in range(options.servers + 1):
        lab.agent(store, f"server-{index}", cores=1, roles="server")
    os.sched_setaffinity(0, others)
    return lab.train(
        store=store,
        data=options.data.resolve(),
        format="criteo",
        epochs=100_000,
        workers=options.workers,
        servers=options.servers,
        step_rows=options.step_rows,
        weights=options.weights,
        matrices=20,
        staleness=options.staleness,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="Criteo-layout logs")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--repeats", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=6, help="to watch each fault")
    parser.add_argument("--workers", type=int, default=80)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--step-rows", type=int, default=32768)
    parser.add_argument("--weights", type=int, default=30_000_000)
    parser.add_argument("--staleness", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    draw = random.Random(options.seed)
    with temporary_lab() as lab:
        job = start_job(lab, options)
        job.wait_for_progress()
        time.sleep(5)
        for fault in options.faults:
            measure(job, fault, options, draw)


if __name__ == "__main__":
    main()
