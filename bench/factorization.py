#!/usr/bin/env python3
"""Times factorization beside LIBMF and scikit-surprise, to the same held-out RMSE.

Install both with: micromamba create -p PREFIX -c conda-forge r-recosystem scikit-surprise 'numpy<2'

Nightjar's time covers every process, from launch to exported model. Options that this script does
not know go to `nightjar train`. Each peer is first tuned on the held-out ratings, for the fewest
epochs that reach Nightjar's RMSE. Its time covers starting, loading and fitting on one thread.
Converting the ratings for it is left out, and it saves no model.
"""

import argparse
import gzip
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from train import children_cpu_seconds, output_of

SLACK = 1.002  # A peer may stop this far above Nightjar's RMSE.
EPOCHS = 1, 2, 3, 4, 5, 6, 8, 10, 14, 20, 30, 45
TUNERS = 4


class Setting(NamedTuple):
    epochs: int
    rank: int
    rate: float
    l2: float


class Result(NamedTuple):
    rmse: float
    seconds: float
    fitting_seconds: float


class Peer(NamedTuple):
    """A script that takes two files of ratings, and prints a Result for each Setting it reads."""

    interpreter: str
    script: str
    ranks: tuple[int, ...]
    rates: tuple[float, ...]
    l2s: tuple[float, ...]


PEERS = {
    # LIBMF has no biases, so it needs a higher rank.
    "libmf": Peer("Rscript", "libmf.R", (10, 16), (0.05, 0.1, 0.2, 0.4), (0.001, 0.01, 0.03, 0.1)),
    "surprise": Peer("python", "svd.py", (8,), (0.007, 0.015, 0.03), (0.01, 0.03, 0.1)),
}


def ratings_in(path: Path) -> Iterator[list[str]]:
    for file in sorted(path.iterdir()) if path.is_dir() else [path]:
        with gzip.open(file, "rt") if file.suffix == ".gz" else file.open() as lines:
            yield from (line.rstrip().split(",")[:3] for line in lines if line[0].isdigit())


def convert(sources: list[Path], folder: Path) -> list[Path]:
    """Numbers users and items from 0, as LIBMF needs."""
    users: dict[str, int] = {}
    items: dict[str, int] = {}
    targets = [folder / "train.txt", folder / "test.txt"]
    for source, target in zip(sources, targets, strict=True):
        with target.open("w") as out:
            for user, item, rating in ratings_in(source):
                ids = users.setdefault(user, len(users)), items.setdefault(item, len(items))
                out.write(f"{ids[0]} {ids[1]} {rating}\n")
    return targets


def run_peer(command: list[Path], settings: list[Setting]) -> list[Result]:
    lines = "".join(" ".join(map(str, setting)) + "\n" for setting in settings)
    done = subprocess.run(command, input=lines, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{command[1]} failed:\n{done.stderr}")
    return [Result(*map(float, line.split())) for line in done.stdout.splitlines()]


def tune(name: str, command: list[Path], target: float) -> Setting | None:
    peer = PEERS[name]
    grid = list(itertools.product(peer.ranks, peer.rates, peer.l2s))
    for epochs in EPOCHS:
        settings = [Setting(epochs, *point) for point in grid]
        shares = [settings[first::TUNERS] for first in range(TUNERS)]
        with ThreadPoolExecutor(TUNERS) as pool:
            results = itertools.chain(*pool.map(run_peer, [command] * TUNERS, shares))
        tried = sorted(zip(results, itertools.chain(*shares), strict=True))
        print(f"tuning {name}: RMSE {tried[0][0].rmse:.4f} with {tried[0][1]}", flush=True)
        if good := [(r.fitting_seconds, setting) for r, setting in tried if r.rmse <= target]:
            return min(good)[1]
        if epochs >= 4:  # Before that, high rates win that lose later.
            grid = [setting[1:] for _, setting in tried[: max(TUNERS, len(tried) * 3 // 4)]]
    print(f"{name} does not reach {target:.4f}")
    return None


def run_nightjar(nightjar: Path, data: list[Path], scratch: Path, extra: list[str]) -> Result:
    with tempfile.TemporaryDirectory(dir=scratch) as name:
        model = Path(name) / "model"
        start = children_cpu_seconds()
        output_of(nightjar, "train", "--model", "mf", "--format", "ratings", "--data", data[0],
                  "--out", model, *extra)  # fmt: skip
        seconds = children_cpu_seconds() - start
        seconds = max(seconds, json.loads((model / "report.json").read_text())["cpu_seconds"])
        scores = json.loads(output_of(nightjar, "eval", model, "--data", data[1], "--json"))
    return Result(scores["rmse"], seconds, seconds)


def compare(args: argparse.Namespace, extra: list[str], folder: Path) -> None:
    nightjar = args.build / "nightjar"
    data = args.data or [folder / "train", folder / "test"]
    if not args.data:
        sizes = ["--rows", args.rows, "--test-rows", 200_000]
        output_of(nightjar, "generate", "ratings", "--out", folder, *sizes)
    files = convert(data, folder)
    target = SLACK * run_nightjar(nightjar, data, folder, extra).rmse
    tuned = {}
    for name in args.peers:
        script = Path(__file__).parent / "peers" / PEERS[name].script
        command = [args.prefix / "bin" / PEERS[name].interpreter, script, *files]
        if setting := tune(name, command, target):
            print(f"{name} uses {setting}")
            tuned[name] = command, [setting]

    rounds = []
    for _ in range(args.runs):
        results = {"nightjar": run_nightjar(nightjar, data, folder, extra)}
        results |= {name: run_peer(*run)[0] for name, run in tuned.items()}
        for name, (rmse, seconds, fitting) in results.items():
            print(f"{name}: RMSE {rmse:.4f}, {seconds:.2f} CPU-s ({fitting:.2f})", flush=True)
        rounds.append(results)
    ours = statistics.median(results["nightjar"].seconds for results in rounds)
    for name in tuned:
        whole = statistics.median(results[name].seconds for results in rounds) / ours
        fitting = statistics.median(results[name].fitting_seconds for results in rounds) / ours
        print(f"{whole:.2f} times as fast as {name}; {fitting:.2f} against its fitting alone")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("prefix", type=Path, metavar="PREFIX")
    parser.add_argument("--rows", type=int, default=5_000_000, help="of generated ratings")
    parser.add_argument("--data", type=Path, nargs=2, metavar=("TRAIN", "TEST"))
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--scratch", type=Path, default=Path())
    args, extra = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=args.scratch) as folder:
        compare(args, extra, Path(folder))


if __name__ == "__main__":
    main()
