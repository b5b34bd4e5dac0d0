#!/usr/bin/env python3
"""Compares default training with tuned sequential AdaGrad.

Unknown options go to `train`; without any, it gets 16 workers and 4 servers.
Each case generates its own data in SCRATCH (263 bytes a click) and removes it.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

from train import output_of

# Options of `nightjar generate`.
CASES = {
    "plain": ["clicks"],
    "rare": ["clicks", "--click-rate", "0.005"],
    "correlated": ["clicks", "--correlation", "0.9"],
    "viral": ["clicks", "--viral", "0.3"],
    "drift": ["clicks", "--drift", "0.5"],
    "sorted": ["clicks"],
    "warm": ["clicks"],
    "ratings": ["ratings"],
}
CLICK_GRID = ["--rates", "0.05,0.07,0.1", "--betas", "5,20"]
RATING_GRID = ["--rates", "0.12,0.16,0.2", "--betas", "2", "--l2s", "0.002,0.008", "--epochs", "3"]


def sort_by_label(folder: Path) -> None:
    for part in sorted(folder.iterdir()):
        lines = part.read_bytes().splitlines(keepends=True)
        part.unlink()
        for label in "01":
            chosen = (line for line in lines if line.startswith(label.encode()))
            (folder / f"{label}-{part.name}").write_bytes(b"".join(chosen))


def run_case(name: str, build: Path, rows: int, folder: Path, shape: list[str]) -> bool:
    nightjar = build / "nightjar"
    # Calibration is only known to one over the root of the held-out clicks.
    test_rows = 20_000_000 if name == "rare" else 2_000_000
    sizes = ["--rows", rows, "--test-rows", test_rows, "--seed", 2]
    output_of(nightjar, "generate", *CASES[name], "--out", folder, *sizes)
    ratings = name == "ratings"
    metric, tolerance = ("rmse", 0.01) if ratings else ("logloss", 0.002)
    common = ["--format", "ratings" if ratings else "criteo", "--eval", folder / "test"]
    grid = RATING_GRID if ratings else CLICK_GRID
    lines = output_of(
        build / "tests/reference/sequential", *common, "--data", folder / "train", *grid
    )
    best = json.loads(lines.splitlines()[-1])
    reference = best[metric]

    if name == "sorted":
        sort_by_label(folder / "train")
    parts = sorted((folder / "train").iterdir())
    train = [nightjar, "train", *common, *shape]
    if name == "warm":
        output_of(*train, "--data", *parts[: len(parts) // 2], "--out", folder / "first")
        train += ["--init", folder / "first"]
        parts = parts[len(parts) // 2 :]
    output_of(*train, "--data", *parts, "--out", folder / "model")
    report = json.loads((folder / "model/report.json").read_text())
    scores = report["eval"]
    excess = scores[metric] / reference - 1
    print(
        f"{name:<11}{metric} {scores[metric]:.5f}, sequential {reference:.5f}, {excess:+.3%}",
        f"in {report['wall_seconds']:.0f} s, {report['attempts_replaced']} replaced",
        end="",
    )
    if not ratings:
        print(f", calibration {scores['calibration']:.3f}", end="")
        print(f", sequential {best['calibration']:.3f}", end="")
    print(flush=True)
    return bool(excess <= tolerance)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", type=Path, metavar="SCRATCH")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    args, shape = parser.parse_known_args()
    shape = shape or ["--workers", "16", "--servers", "4"]
    missed = []
    for name in args.cases:
        with tempfile.TemporaryDirectory(dir=args.scratch) as folder:
            if not run_case(name, args.build, args.rows, Path(folder), shape):
                missed.append(name)
    if missed:
        sys.exit(f"beyond the tolerance: {', '.join(missed)}")


if __name__ == "__main__":
    main()
