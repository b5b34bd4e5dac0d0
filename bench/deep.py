#!/usr/bin/env python3
"""Times `train --model deep` on this machine, from text to a published model, and scores the model.

DATA is filled by `generate ads` if it is new. Several builds run in turn. Options that this script
does not know go to `nightjar train`. The last lines hold each build's medians.
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path

from train import children_cpu_seconds, output_of


def run_once(build: Path, args: argparse.Namespace, extra: list[str]) -> dict[str, float]:
    nightjar = build / "nightjar"
    with tempfile.TemporaryDirectory(dir=args.scratch or args.data) as scratch:
        model = Path(scratch) / "model"
        files = ["--data", args.data / "train", "--out", model, "--state", Path(scratch) / "state"]
        cpu, wall = -children_cpu_seconds(), -time.monotonic()
        output_of(nightjar, "train", "--model", "deep", "--format", "criteo", *files, *extra)
        cpu, wall = cpu + children_cpu_seconds(), wall + time.monotonic()
        report = json.loads((model / "report.json").read_text())
        held_out = ["--data", args.data / "test", "--json"]
        scores = json.loads(output_of(nightjar, "eval", model, *held_out))
    cpu = max(cpu, report["cpu_seconds"])  # Each count may miss processes that the other sees.
    return {"seconds": wall, "speed": report["rows_trained"] / cpu} | {
        name: scores[name] for name in ("logloss", "calibration")
    }


def show(name: object, run: dict[str, float]) -> None:
    line = "{seconds:.2f} s, {speed:.0f} rows/CPU-s, loss {logloss:.5f}, clicks x {calibration:.3f}"
    print(f"{name}:", line.format(**run), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data", type=Path, metavar="DATA", help="takes 262 bytes a row")
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--data-seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--build", type=Path, action="append")
    parser.add_argument("--scratch", type=Path, help="for the servers' disks; default: DATA")
    args, extra = parser.parse_known_args()
    builds = args.build or [Path(__file__).parents[1] / "build"]
    if not args.data.exists():
        night = ["--rows", args.rows, "--test-rows", 1_000_000, "--seed", args.data_seed]
        output_of(builds[0] / "nightjar", "generate", "ads", "--out", args.data, *night)
    runs: dict[Path, list[dict[str, float]]] = {build: [] for build in builds}
    for build in builds * args.runs:
        runs[build].append(run_once(build, args, extra))
        show(build, runs[build][-1])
    for build, own in runs.items():
        medians = {name: statistics.median(run[name] for run in own) for name in own[0]}
        show(f"median of {build}", medians)


if __name__ == "__main__":
    main()
