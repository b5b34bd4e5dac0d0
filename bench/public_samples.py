#!/usr/bin/env python3
"""Trains samples of public data at the defaults, and compares each with a tuned learner's loss.

FOLDER holds criteo, avazu, a9a and ml-latest-small, each with a train.* and a test.* file. The data
is not part of the project. Exits with 1 if a loss is over 2% above its reference.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from train import output_of

CLICKS = [
    ("criteo", "--format criteo", 0.4701),
    ("avazu", "--format csv --label click --ignore id", 0.4063),
    ("a9a", "--format libsvm", 0.3238),
]
CASES = [
    *(
        (name, f"{options} --model {model}", reference)
        for name, options, reference in CLICKS
        for model in ("lr", "fm", "deep")
    ),
    ("ml-latest-small", "--format ratings", 0.874),
    ("ml-latest-small", "--format ratings --epochs 10 --workers 16", 0.874),
]


def loss_and_seconds(nightjar: Path, folder: Path, options: str) -> tuple[float, float]:
    data, held_out = (next(folder.glob(f"{part}*")) for part in ("train", "test"))
    with tempfile.TemporaryDirectory() as scratch:
        words = ["train", "--json", "--data", data, "--eval", held_out, "--out", f"{scratch}/model"]
        start = time.monotonic()
        report = output_of(nightjar, *words, *options.split())
        seconds = time.monotonic() - start
    scores = json.loads(report)["eval"]
    return float(scores.get("logloss", scores.get("rmse"))), seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, metavar="FOLDER")
    parser.add_argument("--nightjar", type=Path, default=Path("build/nightjar"))
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    worst = 0.0
    for name, options, reference in CASES * args.runs:
        loss, seconds = loss_and_seconds(args.nightjar, args.folder / name, options)
        print(f"{name} {options}: {loss:.4f}, {loss / reference - 1:+.2%}, {seconds:.2f} s")
        worst = max(worst, loss / reference)
    sys.exit(worst > 1.02)


if __name__ == "__main__":
    main()
