#!/usr/bin/env python3
"""Trains examples/torch_clicks.py on this machine, and prints its held-out loss and its cost.

DATA is from `nightjar generate ads`. The cost covers every process, from the program's first import
to the last held-out row. Options that this script does not know go to `nightjar run`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from train import children_cpu_seconds

ROOT = Path(__file__).resolve().parents[1]
# After which share of the rows each process is killed.
KILLS = [(0.2, "tasks", 1), (0.35, "tasks", 2), (0.5, "servers", 1), (0.7, "tasks", 0)]


def kill_in_turn(job: subprocess.Popen[bytes], status: list[str], rows: int) -> None:
    for share, role, index in KILLS:
        while True:
            if job.poll() is not None:
                sys.exit("the job ended before its faults")
            now = json.loads(subprocess.run(status, capture_output=True).stdout or "{}")
            if now.get("rows_trained", 0) > share * rows and now[role][index]["pid"]:
                break
            time.sleep(0.5)
        os.kill(now[role][index]["pid"], signal.SIGKILL)


def run_once(args: argparse.Namespace, extra: list[str]) -> None:
    nightjar = args.build / "nightjar"
    with tempfile.TemporaryDirectory(dir=args.scratch or args.data) as name:
        model, state, log = (Path(name) / each for each in ("model", "state", "log"))
        words = [nightjar, "run", ROOT / "examples/torch_clicks.toml", "--out", model]
        words += ["--data", args.data / "train", "--eval", args.data / "test", "--state", state]
        words += ["--workers", str(args.workers), *extra, "--", args.python, args.program]
        env = os.environ | {"PYTHONPATH": str(args.build / "python")}
        cpu, wall = -children_cpu_seconds(), -time.monotonic()
        with log.open("w") as file:
            job = subprocess.Popen(words, env=env, stdout=file, stderr=file)
        if args.kill:
            kill_in_turn(job, [nightjar, "status", "--json", "--state", str(state)], args.kill)
        if job.wait() != 0:
            sys.exit(log.read_text())
        cpu, wall = cpu + children_cpu_seconds(), wall + time.monotonic()
        report = json.loads((model / "report.json").read_text())
    cpu = max(cpu, report["cpu_seconds"])  # Each count may miss processes that the other sees.
    rows, scores = report["rows_trained"], report["eval"]
    print(
        f"{rows} rows, {wall:.1f} s, {cpu:.1f} CPU-s, {rows / cpu:.0f} rows/CPU-s,",
        f"loss {scores['logloss']:.5f}, clicks x {scores['calibration']:.3f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data", type=Path, metavar="DATA")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--kill", type=int, metavar="ROWS", help="kill three workers and a server")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--python", type=Path, default=ROOT / ".tools/torch/bin/python")
    parser.add_argument("--program", type=Path, default=ROOT / "examples/torch_clicks.py")
    parser.add_argument("--scratch", type=Path, help="for the servers' disks; default: DATA")
    args, extra = parser.parse_known_args()
    for _ in range(args.runs):
        run_once(args, extra)


if __name__ == "__main__":
    main()
