#!/usr/bin/env python3
"""Times the main job, from launch to exported model, and checks the model's quality.

The data is generated into DATA on the first run, and scored there by tuned sequential AdaGrad.
Options that this script does not know go to `nightjar train`. The last line holds the medians.
"""

import argparse
import json
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TOLERANCE = 0.002  # Of the sequential learner's log loss.


def output_of(*words: object) -> str:
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{words[0]} failed:\n{done.stderr}")
    return done.stdout


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def prepare(build: Path, data: Path, rows: int) -> float:
    """Returns the sequential learner's log loss."""
    reference = data / "sequential.json"
    if not reference.exists():
        sizes = ["--rows", rows, "--test-rows", 2_000_000]
        output_of(build / "nightjar", "generate", "clicks", "--out", data, "--seed", 1, *sizes)
        files = ["--format", "criteo", "--data", data / "train", "--eval", data / "test"]
        grid = ["--rates", "0.05,0.07,0.1", "--betas", "5,10"]
        lines = output_of(build / "tests/reference/sequential", *files, *grid).splitlines()
        reference.write_text(json.dumps(json.loads(lines[-1]) | {"rows": rows}))
    saved = json.loads(reference.read_text())
    if saved["rows"] != rows:
        sys.exit(f"{data} holds {saved['rows']} rows, not {rows}")
    return float(saved["logloss"])


def run_once(args: argparse.Namespace, extra: list[str], reference: float) -> tuple[float, float]:
    """Returns rows a second, and rows a CPU-second over all processes."""
    nightjar = args.build / "nightjar"
    with tempfile.TemporaryDirectory(dir=args.scratch or args.data) as scratch:
        model = Path(scratch) / "model"
        files = ["--format", "criteo", "--data", args.data / "train", "--out", model]
        shape = ["--workers", args.workers, "--servers", args.servers]
        cpu, wall = -children_cpu_seconds(), -time.monotonic()
        output_of(nightjar, "train", *files, *shape, "--state", Path(scratch) / "state", *extra)
        cpu, wall = cpu + children_cpu_seconds(), wall + time.monotonic()
        report = json.loads((model / "report.json").read_text())
        scores = output_of(nightjar, "eval", model, "--data", args.data / "test", "--json")
    cpu = max(cpu, report["cpu_seconds"])  # Each count may miss processes that the other sees.
    loss = json.loads(scores)["logloss"]
    excess = loss / reference - 1
    print(f"{wall:.2f} s, {cpu:.1f} CPU-s, log loss {loss:.5f} ({excess:+.3%})", flush=True)
    if report["rows_trained"] != args.rows:
        sys.exit(f"trained {report['rows_trained']} rows of {args.rows}")
    if not excess <= TOLERANCE:
        sys.exit(f"the log loss is more than {TOLERANCE:.1%} above sequential {reference:.5f}")
    return args.rows / wall, args.rows / cpu


def make_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    parser.add_argument("data", type=Path, metavar="DATA", help="takes 263 bytes a row")
    parser.add_argument("--rows", type=int, default=100_000_000)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--scratch", type=Path, help="for the servers' disks; default: DATA")
    return parser


def main() -> None:
    args, extra = make_parser(__doc__).parse_known_args()
    reference = prepare(args.build, args.data, args.rows)
    walls, cpus = zip(*(run_once(args, extra, reference) for _ in range(args.runs)), strict=True)
    print(f"{statistics.median(walls):.0f} rows/s, {statistics.median(cpus):.0f} rows/CPU-s")


if __name__ == "__main__":
    main()
