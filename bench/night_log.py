#!/usr/bin/env python3
"""Records a running job's status twice a second, and summarises or plots such a record."""

import argparse
import itertools
import json
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
WINDOW_SECONDS = 3
# A fault begins before its replacement, by the time that detection takes.
FAULT_SPAN_SECONDS = (-4, 8)


def ask_status(store: str) -> Sample | None:
    command = ["nightjar", "status", "--json", "--store", store]
    done = subprocess.run(command, capture_output=True, check=False)
    return json.loads(done.stdout) if done.returncode == 0 else None


def has_ended(status: Sample) -> bool:
    return status["state"] in ("succeeded", "failed", "cancelled")


def await_share(args: argparse.Namespace) -> None:
    started = False
    while True:
        status = ask_status(args.store)
        if status and not has_ended(status):
            started = True
            if status["progress"] * 100 >= args.percent:
                print(json.dumps(status))
                return
        elif status and started:
            raise SystemExit("the job ended first")
        time.sleep(0.25)


def hosts_by_phase(status: Sample) -> dict[str, list[str]]:
    servers = {server["id"]: server["host"] for server in status["servers"]}
    return {
        "serving": [servers[shard["primary"]] for shard in status["shards"] if shard["serving"]],
        "stepped": [task["host"] for task in status["tasks"] if task["steps"] > 0],
        "training": [task["host"] for task in status["tasks"] if not task["finished"]],
    }


def record(args: argparse.Namespace) -> None:
    seen: set[str] = set()
    started = False
    while True:
        time.sleep(0.5)
        status = ask_status(args.store)
        if status is None:
            continue
        succeeded = status["state"] == "succeeded"
        # The store may still show an earlier job, or a failed one whose continuation will follow.
        if has_ended(status) and not (started and succeeded):
            continue
        started = True
        events = {json.dumps(event): event for event in status["timeline"]}
        sample = {key: value for key, value in status.items() if not isinstance(value, list)}
        sample["step_times"] = [list(bucket.values()) for bucket in status["step_times"]]
        sample["time"] = time.time()
        sample["hosts"] = hosts_by_phase(status)
        sample["replaced"] = [event for key, event in events.items() if key not in seen]
        seen.update(events)
        print(json.dumps(sample), flush=True)
        if succeeded:
            return


def rates(samples: list[Sample]) -> list[tuple[float, float]]:
    """Seconds into the job, and millions of rows a second just before."""
    points = []
    for index, late in enumerate(samples):
        earlier = [s for s in samples[:index] if late["seconds"] - s["seconds"] >= WINDOW_SECONDS]
        if earlier:
            rows = late["rows_trained"] - earlier[-1]["rows_trained"]
            points.append(
                (late["seconds"], rows / (late["seconds"] - earlier[-1]["seconds"]) / 1e6)
            )
    return points


def plot(points: list[tuple[float, float]], events: list[Sample], path: str) -> None:
    from matplotlib.figure import Figure  # Only this needs it.

    figure = Figure(figsize=(9, 3.4), layout="constrained")
    axes = figure.subplots()
    axes.plot(*zip(*points, strict=True), color="#1f4e79")
    for role, colour in (("worker", "#e69f00"), ("server", "#c0392b"), ("master", "#009e73")):
        times = [event["seconds"] for event in events if event["role"] == role]
        if times:
            top = axes.get_xaxis_transform()
            axes.vlines(times, 0, 1, colour, transform=top, lw=0.8, label=f"{role} replaced")
    axes.set(xlabel="seconds since launch", ylabel="million rows a second", ylim=0, xlim=0)
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=3, frameon=False)
    figure.savefig(path, dpi=110)


def disturbed(sample: Sample, events: list[Sample]) -> bool:
    low, high = FAULT_SPAN_SECONDS
    near = any(low <= sample["seconds"] - event["seconds"] <= high for event in events)
    return near or sample["degraded_shards"] > 0


def summarise(name: str, pairs: list[tuple[Sample, Sample]]) -> None:
    """Prints the speed and the step times between each pair of samples, taken together."""
    seconds = sum(after["seconds"] - before["seconds"] for before, after in pairs)
    if seconds == 0:
        return
    rows = sum(after["rows_trained"] - before["rows_trained"] for before, after in pairs)
    steps: Counter[float] = Counter()
    for before, after in pairs:
        if before["master"]["attempt"] == after["master"]["attempt"]:
            steps += Counter(dict(after["step_times"])) - Counter(dict(before["step_times"]))
    times = sorted(steps.elements())
    shares = {"median": 0.5, "p99": 0.99, "longest": 1} if times else {}
    line = [f"{key} {times[int(share * (len(times) - 1))]:.2f} s" for key, share in shares.items()]
    print(f"{name:6} {seconds:4.0f} s  {rows / seconds / 1e6:6.2f}M rows/s  steps:", *line)


def print_times(first: Sample, last: Sample, end: Sample) -> None:
    """The job's phases, and where each role's time went between two samples."""
    print("phases:", ", ".join(f"{name} {spent:.1f} s" for name, spent in end["phases"].items()))
    for role, totals in last["time_spent"].items():
        spent = Counter(totals) - Counter(first["time_spent"][role])
        if elapsed := spent.pop("elapsed", 0):
            shares = (f"{name} {seconds / elapsed:.0%}" for name, seconds in spent.most_common())
            print(f"{role}:", ", ".join(shares))


def print_ends(samples: list[Sample]) -> None:
    """Full speed is nine tenths of the median, over the seconds that follow."""
    points, end = rates(samples), samples[-1]
    late = next(s["seconds"] for s in samples if s["rows_trained"] >= 0.97 * end["rows_trained"])
    if speeds := [rate for second, rate in points if rate > 0 and second <= late]:
        full = 0.9 * statistics.median(speeds)
        reached = next(second for second, rate in points if rate >= full) - WINDOW_SECONDS
        print(f"full speed from {reached:.1f} s; 97% to the model {end['seconds'] - late:.1f} s")


def report(args: argparse.Namespace) -> None:
    samples = [json.loads(line) for line in Path(args.record).read_text().splitlines()]
    events = [event for sample in samples for event in sample["replaced"]]
    for before, after in itertools.pairwise(samples):
        if after["master"]["attempt"] > before["master"]["attempt"]:
            events.append({"role": "master", "seconds": after["seconds"], "cause": "new master"})
    events.sort(key=lambda event: event["seconds"])
    for (second, role, cause), group in itertools.groupby(
        events, lambda event: (round(event["seconds"]), event["role"], event["cause"])
    ):
        hosts = [event.get("host", "") for event in group]
        print(f"{second:5} s  {len(hosts):3} {role:6} {cause:12} {' '.join(hosts[:4])}")
    training = [
        sample for sample in samples if 0 < sample["rows_trained"] < samples[-1]["rows_trained"]
    ]
    first, last, end = (sample["seconds"] for sample in (training[0], training[-1], samples[-1]))
    print(f"trained from {first:.0f} s to {last:.0f} s, ended at {end:.0f} s")
    print_ends(samples)
    if "phases" in samples[-1]:  # 0.1.0 does not report them.
        print_times(training[0], training[-1], samples[-1])
    pairs = list(itertools.pairwise(training))
    summarise("all", pairs)
    summarise("quiet", [pair for pair in pairs if not disturbed(pair[1], events)])
    summarise("faults", [pair for pair in pairs if disturbed(pair[1], events)])
    if args.plot:
        plot(rates(samples), events, args.plot)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    recorder = commands.add_parser("record", help="print lines until the job has succeeded")
    recorder.add_argument("--store", required=True)
    recorder.set_defaults(run=record)
    waiter = commands.add_parser("await", help="print the status once this much is trained")
    waiter.add_argument("percent", type=float)
    waiter.add_argument("--store", required=True)
    waiter.set_defaults(run=await_share)
    reporter = commands.add_parser("report")
    reporter.add_argument("record")
    reporter.add_argument("--plot", metavar="PNG")
    reporter.set_defaults(run=report)
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
