#!/usr/bin/env python3
"""Prints what this machine did in each second, as a line of JSON, until it is stopped.

Run it on every machine of a job. time_table.py reads the records.
"""

import argparse
import contextlib
import json
import time
from collections import defaultdict
from pathlib import Path

PROCESSOR_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ROLES = ("worker", "server", "master", "agent", "train")
SECTOR_BYTES = 512
KERNEL_THREAD = ""

# A thread's program, its name and its id.
Thread = tuple[str, str, str]


def counters() -> dict[str, float]:
    """The machine's totals since it started. Of several links or disks, the busiest counts."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    links = [line.replace(":", " ").split() for line in lines_of("/proc/net/dev")[2:]]
    link = max(links, key=lambda link: (link[0] != "lo", int(link[1]) + int(link[9])))
    disk = max((line.split() for line in lines_of("/proc/diskstats")), key=lambda d: int(d[9]))
    return {
        **{state: int(count) / 100 for state, count in zip(PROCESSOR_STATES, ticks, strict=True)},
        "received": int(link[1]),
        "sent": int(link[9]),
        "read": int(disk[5]) * SECTOR_BYTES,
        "written": int(disk[9]) * SECTOR_BYTES,
        "disk_busy": int(disk[12]) / 1000,
    }


def lines_of(path: str) -> list[str]:
    return Path(path).read_text().splitlines()


def program_of(process: Path) -> str:
    """A role of Nightjar, or another program's name."""
    words = (process / "cmdline").read_text(errors="replace").split("\0")
    if words[0].endswith("nightjar") and words[1] in ROLES:
        return words[1]
    return Path(words[0].split(" ")[0]).name


def thread_seconds() -> dict[Thread, float]:
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It has ended meanwhile.
            if (program := program_of(process)) == KERNEL_THREAD:
                continue
            for thread in (process / "task").iterdir():
                nanoseconds = int((thread / "schedstat").read_text().split()[0])
                name = (thread / "comm").read_text().strip()
                seconds[program, name, thread.name] = nanoseconds / 1e9
    return seconds


def programs(before: dict[Thread, float], after: dict[Thread, float]) -> dict[str, list[float]]:
    """For each program that ran: the CPU seconds of all its threads, and of the busiest one."""
    spent = defaultdict(list)
    for thread, seconds in after.items():
        spent[thread[0]].append(seconds - before.get(thread, 0))
    return {
        program: [round(sum(threads), 3), round(max(threads), 3)]
        for program, threads in spent.items()
        if sum(threads) >= 0.005
    }


def server_threads(before: dict[Thread, float], after: dict[Thread, float]) -> dict[str, float]:
    """The CPU seconds of the servers' threads, by name. A name loses its shard's number."""
    spent: dict[str, float] = defaultdict(float)
    for thread, seconds in after.items():
        if thread[0] == "server":
            spent[thread[1].split("-")[0]] += seconds - before.get(thread, 0)
    return {name: round(seconds, 3) for name, seconds in spent.items() if seconds >= 0.001}


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    began, totals, threads = time.time(), counters(), thread_seconds()
    while True:
        time.sleep(1 - time.time() % 1)
        now, new_totals, new_threads = time.time(), counters(), thread_seconds()
        second = {name: round(new_totals[name] - total, 3) for name, total in totals.items()}
        times = {"time": round(now, 2), "seconds": round(now - began, 3)}
        line = (
            times
            | second
            | {
                "programs": programs(threads, new_threads),
                "server_threads": server_threads(threads, new_threads),
            }
        )
        print(json.dumps(line, separators=(",", ":")), flush=True)
        began, totals, threads = now, new_totals, new_threads


if __name__ == "__main__":
    main()
