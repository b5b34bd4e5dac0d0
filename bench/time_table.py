#!/usr/bin/env python3
"""Prints where a job's time went, as Markdown for the journal.

It reads the record of `night_log.py record`, and each machine's record of machine_log.py.
"""

import argparse
import gzip
import json
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
BUSY_STATES = ("user", "nice", "system", "irq", "softirq")
ALL_STATES = (*BUSY_STATES, "idle", "iowait", "steal")
# A machine has sent its part of the model once it has sent this share of all that it sends after
# training. The rest is reports and scoring.
EXPORTED_SHARE = 0.97
LAST_MACHINES = 5


def read_record(path: Path) -> list[Sample]:
    text = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    return [json.loads(line) for line in text.splitlines()]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))]


def print_table(head: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (head, ["---", *["--:"] * (len(head) - 1)], *rows):
        print("|", " | ".join(row), "|")
    print()


class Stretch:
    """What one machine did between two moments."""

    def __init__(self, record: list[Sample], begin: float, end: float) -> None:
        self.samples = [sample for sample in record if begin < sample["time"] <= end]
        self.seconds = self.total("seconds")

    def total(self, *names: str) -> float:
        return sum(sample[name] for sample in self.samples for name in names)

    def rate(self, name: str) -> float:
        return self.total(name) / self.seconds

    def share_of_cores(self, *states: str) -> float:
        return self.total(*states) / self.total(*ALL_STATES)

    def program_seconds(self, program: str, busiest_thread: bool = False) -> float:
        return sum(s["programs"].get(program, (0, 0))[busiest_thread] for s in self.samples)

    def program_share(self, program: str) -> float:
        return self.program_seconds(program) / self.total(*ALL_STATES)

    def server_threads(self) -> Counter[str]:
        """The shares of one core that the servers' threads took, by their names."""
        spent: Counter[str] = Counter()
        for sample in self.samples:
            spent.update({name: s / self.seconds for name, s in sample["server_threads"].items()})
        return spent

    def thread_share(self, program: str) -> float:
        return self.program_seconds(program, busiest_thread=True) / self.seconds


class Night:
    def __init__(self, statuses: list[Sample], machines: dict[str, list[Sample]]) -> None:
        self.statuses, self.machines, self.end = statuses, machines, statuses[-1]
        # A status is a little old when it arrives, so the freshest one dates the launch.
        self.launch = min(status["time"] - status["seconds"] for status in statuses)
        before = ("earlier_jobs", "planning", "placing", "loading", "training")
        self.trained = sum(self.end["phases"].get(phase, 0) for phase in before)

    def first_seen(self, key: str) -> dict[str, float]:
        """When each host first stood in one of the statuses' lists."""
        return {host: s["seconds"] for s in reversed(self.statuses) for host in s["hosts"][key]}

    def last_seen(self, key: str) -> dict[str, float]:
        return {host: s["seconds"] for s in self.statuses for host in s["hosts"][key]}

    def stretches(self, begin: float, end: float) -> dict[str, Stretch]:
        all_of = {
            host: Stretch(record, self.launch + begin, self.launch + end)
            for host, record in self.machines.items()
        }
        return {host: stretch for host, stretch in all_of.items() if stretch.samples}

    def exported(self) -> dict[str, float]:
        times = {}
        stretches = self.stretches(self.trained, self.end["seconds"] + 1)
        usual = statistics.median(stretch.total("sent") for stretch in stretches.values())
        for host, stretch in stretches.items():
            if stretch.total("sent") < usual / 10:  # It leads no shard.
                continue
            left = EXPORTED_SHARE * stretch.total("sent")
            for sample in stretch.samples:
                times[host] = sample["time"] - self.launch
                if (left := left - sample["sent"]) <= 0:
                    break
        return times

    def status_at(self, seconds: float) -> Sample:
        return min(self.statuses, key=lambda status: abs(status["seconds"] - seconds))


def print_phases(phases: dict[str, dict[str, float]]) -> None:
    rows = []
    for name, times in phases.items():
        half, most, last = (quantile(times.values(), share) for share in (0.5, 0.9, 1))
        rows.append([name, *(f"{seconds:.1f}" for seconds in (half, most, last, last - most))])
    print_table(["Seconds since launch", "Half", "90%", "Last", "Tail"], rows)


def print_steps(status: Sample) -> None:
    stages = status["stage_times"].items()
    rows = ([name, *(f"{1e3 * t[key]:.0f}" for key in ("median", "p99"))] for name, t in stages)
    print_table(["A step's stage, ms", "Median", "Slowest 1%"], rows)


def measures(stretches: Iterable[Stretch]) -> dict[str, Callable[[Stretch], float]]:
    spent: Counter[str] = Counter()
    threads: Counter[str] = Counter()
    for stretch in stretches:
        threads.update(stretch.server_threads())
        for sample in stretch.samples:
            spent.update({name: times[0] for name, times in sample["programs"].items()})
    table: dict[str, Callable[[Stretch], float]] = {
        "Cores busy, %": lambda s: 100 * s.share_of_cores(*BUSY_STATES),
        "Cores idle, %": lambda s: 100 * s.share_of_cores("idle"),
        "Cores idle with a thread on disk, %": lambda s: 100 * s.share_of_cores("iowait"),
        "Cores lost to neighbours, %": lambda s: 100 * s.share_of_cores("steal"),
        "Disk busy, %": lambda s: 100 * s.rate("disk_busy"),
        "Written, MB/s": lambda s: s.rate("written") / 1e6,
        "Sent, MB/s": lambda s: s.rate("sent") / 1e6,
        "Received, MB/s": lambda s: s.rate("received") / 1e6,
    }

    def add(program: str) -> None:
        table[f"`{program}`, % of cores"] = lambda s: 100 * s.program_share(program)
        table[f"`{program}`'s busiest thread, %"] = lambda s: 100 * s.thread_share(program)

    def add_thread(name: str) -> None:
        table[f"The server's `{name}`, % of a core"] = lambda s: 100 * s.server_threads()[name]

    for program, _ in spent.most_common(3):
        add(program)
    for name, _ in threads.most_common(4):
        add_thread(name)
    return table


def print_machines(stretches: dict[str, Stretch], named: Sequence[str]) -> None:
    """The spread over all machines, and beside it the named machines."""
    rows = []
    for name, measure in measures(stretches.values()).items():
        values = {host: measure(stretch) for host, stretch in stretches.items()}
        spread = [quantile(values.values(), share) for share in (0, 0.5, 0.9, 1)]
        rows.append([name, *(f"{v:.0f}" for v in (*spread, *(values[host] for host in named)))])
    print_table(["Machines", "Least", "Median", "90%", "Most", *named], rows)


def print_activities(first: Sample, last: Sample) -> None:
    for role, totals in last["time_spent"].items():
        spent = Counter(totals) - Counter(first["time_spent"][role])
        elapsed = spent.pop("elapsed")
        shares = (f"{name} {seconds / elapsed:.0%}" for name, seconds in spent.most_common())
        print(f"The {role}, in shares of one thread: {', '.join(shares)}.\n")


def print_costs(stretches: Iterable[Stretch], rows: int) -> None:
    machines = list(stretches)
    cores = sum(s.total(*ALL_STATES) / s.seconds for s in machines)
    busy = sum(s.total(*BUSY_STATES) for s in machines)
    moved, written = (
        sum(s.total(*names) for s in machines) for names in (("sent", "received"), ("written",))
    )
    by_role = (sum(s.program_seconds(role) for s in machines) for role in ("worker", "server"))
    worker, server = (1e6 * seconds / rows for seconds in by_role)
    print(
        f"A row took {1e6 * busy / rows:.2f} µs of {cores:.0f} cores "
        f"({worker:.2f} in workers, {server:.2f} in servers), {moved / rows:.0f} bytes "
        f"through the machines' links, and {written / rows:.0f} to their disks.\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("night", type=Path, help="the record of night_log.py")
    parser.add_argument("machines", type=Path, nargs="+", help="records named HOST.jsonl[.gz]")
    args = parser.parse_args()
    machines = {path.name.split(".jsonl")[0]: read_record(path) for path in args.machines}
    night = Night(read_record(args.night), machines)
    end = night.end
    phases = ", ".join(f"{name} {seconds:.1f}" for name, seconds in end["phases"].items())
    print(f"{end['rows_trained']:,} rows in {end['seconds']:.1f} s: {phases}.\n")

    stepped, finished = night.first_seen("stepped"), night.last_seen("training")
    print_phases(
        {
            "Its shard serves": night.first_seen("serving"),
            "Its first step": stepped,
            "Its last step": finished,
            "Its part of the model is sent": night.exported(),
        }
    )
    begin, most = statistics.median(stepped.values()), quantile(finished.values(), 0.9)
    first, last = night.status_at(begin), night.status_at(most)
    rows = last["rows_trained"] - first["rows_trained"]
    print(
        f"From {begin:.0f} s to {most:.0f} s, {rows / (most - begin) / 1e6:.1f} million rows/s.\n"
    )
    stretches = night.stretches(begin, most)
    print_costs(stretches.values(), rows)
    setters = Counter(s["pace_setter"]["host"] for s in night.statuses if s["pace_setter"])
    latest = sorted(finished, key=finished.__getitem__, reverse=True)[:LAST_MACHINES]
    named = dict.fromkeys([*(host for host, _ in setters.most_common(2)), *latest[:2]])
    print_machines(stretches, [host for host in named if host in stretches])
    print_activities(first, last)
    print_steps(last)
    print(f"Named as the pace setter in {len(night.statuses)} looks: {setters.most_common(5)}")
    print(f"The last to finish training: {[(host, round(finished[host], 1)) for host in latest]}")


if __name__ == "__main__":
    main()
