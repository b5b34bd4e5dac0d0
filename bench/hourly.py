#!/usr/bin/env python3
"""Compares 24 hourly warm starts with one daily one: held-out loss, and the bytes that each writes.

    bench/hourly.py --work /tmp/hourly --rows 4800000

Both series start from the same model of a first day, with default settings and the gate on. The
data, that model and the daily job stay in --work, and a second run uses them again.
"""

import argparse
import json
import shutil
import statistics
import subprocess
from pathlib import Path
from typing import Any

HOURS = 24


def generate(args: argparse.Namespace, day: int) -> Path:
    folder: Path = args.work / f"day{day}"
    if not folder.exists():
        options = f"--rows {args.rows} --seed {args.seed} --night {day} --files {HOURS} --zstd"
        options += f" --test-rows {args.test_rows if day == 2 else 0}"
        command = [args.program, "generate", "ads", "--out", folder, *options.split()]
        subprocess.run(command, check=True, capture_output=True)
    return folder


def train(args: argparse.Namespace, model: Path, data: Path, *options: str | Path) -> Any:
    command = [args.program, "train", "--model", args.model, "--format", "criteo", "--json"]
    command += ["--data", data, "--init", model, "--out", model, *options]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise SystemExit(done.stderr)
    return json.loads(done.stdout)


def megabytes(report: Any, *fields: str) -> float:
    parts = report["model"]["parts"]
    return sum(int(part.get(field, 0)) for part in parts for field in fields) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--program", default=Path(__file__).parent.parent / "build/nightjar")
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--model", default="deep")
    parser.add_argument("--rows", type=int, default=4_800_000, help="of each day")
    parser.add_argument("--test-rows", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    first, second = generate(args, 1), generate(args, 2)
    start, daily, hourly = (args.work / f"{args.model}-{n}" for n in ("start", "daily", "hourly"))
    held_out = ["--eval", str(second / "test")]
    if not start.exists():
        train(args, start, first / "train")
    if not daily.exists():
        train(args, shutil.copytree(start, daily), second / "train", *held_out)
    shutil.rmtree(hourly, ignore_errors=True)
    shutil.copytree(start, hourly)

    print("hour  MB written  MB if whole  bases  CPU-seconds")
    shares = []
    for hour, file in enumerate(sorted((second / "train").iterdir()), 1):
        # The gate cannot tell the first hour from a day that has lost most of its rows.
        options = ["--accept", "volume"] if hour == 1 else held_out if hour == HOURS else []
        report = train(args, hourly, file, *options)
        written = megabytes(report, "bytes", "state_bytes")
        whole = written + megabytes(report, "spared_bytes", "spared_state_bytes")
        bases = len(report["model"].get("bases", []))
        shares.append(written / whole)
        cpu = report["cpu_seconds"]
        print(f"{hour:4} {written:11.1f} {whole:12.1f} {bases:6} {cpu:12.1f}", flush=True)
    print(f"The median hour wrote {statistics.median(shares):.1%} of its model")
    ours = report["eval"]["logloss"]
    theirs = json.loads((daily / "report.json").read_text())["eval"]["logloss"]
    print(f"Log loss: daily {theirs:.6f}, hourly {ours:.6f} ({ours / theirs - 1:+.3%})")


if __name__ == "__main__":
    main()
