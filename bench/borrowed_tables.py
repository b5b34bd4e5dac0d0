#!/usr/bin/env python3
"""Reports what --init-tables gains for a new network, on the nights of `generate users`.

A series of `deep` learns some nights. The last night is then learnt with other layers, from nothing
and from that series' tables, and by the series itself. Options that this script does not know go to
those jobs. journal/borrowed-tables.md has the results.
"""

import argparse
import json
import shutil
from pathlib import Path

from train import output_of

NIGHTJAR = Path(__file__).parents[1] / "build" / "nightjar"
NIGHTS = 6


def train(folder: Path, out: str, *words: object) -> None:
    common = ["--model", "deep", "--format", "csv", "--label", "click", "--fresh"]
    output_of(
        NIGHTJAR, "train", *common, "--out", folder / out, "--state", folder / "state", *words
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path, help="gets the rows and the series, unless it exists")
    parser.add_argument("--rows", type=int, default=1_000_000, help="of a night")
    parser.add_argument("--only", action="append", help="the name of a case; repeatable")
    args, options = parser.parse_known_args()
    folder, series = args.folder, args.folder / "series"
    if not folder.exists():
        sizes = ["--rows", NIGHTS * args.rows, "--files", NIGHTS, "--test-rows", args.rows // 2]
        output_of(NIGHTJAR, "generate", "users", "--out", folder, *sizes)
    *earlier, last = sorted(folder.glob("train/part-*"))
    for night in [] if series.exists() else earlier:
        train(folder, "series", "--init", series, "--data", night)
    new = ["--layers", "128,64,32"]
    cases = {
        "cold": [*new, "--data", last],
        "tables": [*new, "--data", last, "--init-tables", series],
        "same-network": ["--data", last, "--init", series],
        "seen-rows": [
            *new,
            "--data",
            earlier[-1],
            "--init-tables",
            series,
            "--accept",
            "all,overlap",
        ],
    }
    for name in args.only or cases:
        shutil.rmtree(folder / "model", ignore_errors=True)
        train(folder, "model", *cases[name], *options)
        text = output_of(NIGHTJAR, "eval", folder / "model", "--data", folder / "test", "--json")
        line = "log loss {logloss:.5f}, AUC {auc:.4f}, calibration {calibration:.3f}"
        print(f"{name:12}", line.format(**json.loads(text)), flush=True)


if __name__ == "__main__":
    main()
