#!/usr/bin/env python3
"""Reports the held-out loss of `deep` on `generate users`, where rare ids carry much of the signal.

Judge every rounding or thinning of gradients on it, also with --weights and with --rare-clicks.
Several builds run in turn, and the last lines compare each one's mean with the first one's. Options
that this script does not know go to `nightjar train`. journal/rare-ids.md has the release's losses.
"""

import argparse
import json
import statistics
import tempfile
from pathlib import Path

from train import output_of

OWN_BUILD = Path(__file__).parents[1] / "build"


def generate(folder: Path, args: argparse.Namespace) -> None:
    """This checkout's build writes the rows, so that older builds can be judged on them too."""
    words = ["--rows", args.rows, "--test-rows", args.rows // 5, "--seed", args.data_seed]
    if args.weights:
        words += ["--keep-negatives", 0.1]
    if args.rare_clicks:
        words += ["--click-rate", 0.01, "--visits", 100]
    print(output_of(OWN_BUILD / "nightjar", "generate", "users", "--out", folder, *words), end="")


def held_out_loss(build: Path, data: Path, options: list[str]) -> float:
    nightjar = build / "nightjar"
    with tempfile.TemporaryDirectory(dir=data) as scratch:
        model = Path(scratch) / "model"
        files = ["--data", data / "train", "--out", model, "--state", Path(scratch) / "state"]
        output_of(nightjar, "train", "--model", "deep", *files, *options)
        scores = json.loads(output_of(nightjar, "eval", model, "--data", data / "test", "--json"))
    print(
        f"{build}: loss {scores['logloss']:.6f}, clicks x {scores['calibration']:.3f}", flush=True
    )
    return float(scores["logloss"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--weights", action="store_true", help="keep a tenth of the rows without a click, weighted")
    add("--rare-clicks", action="store_true", help="1%% clicks and 100 visits, for 4%% and 40")
    add("--rows", type=int, default=20_000_000)
    add("--data-seed", type=int, default=1)
    add("--runs", type=int, default=5, help="of each build; at least 2")
    add("--build", type=Path, action="append")
    add("--scratch", type=Path, help="for the rows and the servers' disks")
    args, extra = parser.parse_known_args()
    if args.runs < 2:
        parser.error("--runs must be at least 2")
    options = [
        "--format",
        "csv",
        "--label",
        "click",
        *["--weight", "weight"] * args.weights,
        *extra,
    ]
    builds = args.build or [OWN_BUILD]
    losses: dict[Path, list[float]] = {build: [] for build in builds}
    with tempfile.TemporaryDirectory(dir=args.scratch) as data:
        generate(Path(data), args)
        for build in builds * args.runs:
            losses[build].append(held_out_loss(build, Path(data), options))
    first = statistics.mean(losses[builds[0]])
    for build, own in losses.items():
        mean, error = statistics.mean(own), statistics.stdev(own) / len(own) ** 0.5
        print(
            f"mean of {build}: {mean:.6f} ({min(own):.6f} to {max(own):.6f}),",
            f"standard error {error / mean:.3%}, {mean / first - 1:+.3%} against the first build",
        )


if __name__ == "__main__":
    main()
