#!/usr/bin/env python3
"""Compares the ways in which a `deep` model can read a column of vectors.

Each ad has a vector of length 1, as a text encoder gives: a mix of 16 hidden traits, and some
noise. Clicks follow the traits, their match with the site, and effects of the ids themselves. Most
ads are rare, so only their vectors can tell of them. Options that it does not know go to `nightjar
train`. journal/vectors.md has the results.
"""

import argparse
import json
import resource
import tempfile
from pathlib import Path

import numpy as np
from train import output_of

NIGHTJAR = Path(__file__).parents[1] / "build" / "nightjar"
ADS, SITES, USERS, TRAITS = 100_000, 30, 50_000, 16
WAYS = {
    "ignored": ("joined", "--ignore", "text"),
    "hashed": ("joined", "--list", "text:,"),
    "columns": ("apart",),
    "vector": ("joined", "--vector", "text"),
}


def write_logs(folder: Path, width: int, sizes: dict[str, int]) -> None:
    random = np.random.default_rng(1)
    traits = random.normal(size=(ADS, TRAITS))
    vectors = traits @ random.normal(size=(TRAITS, width)) + random.normal(1, 2, (ADS, width))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    texts = [",".join(f"{number:.5f}" for number in vector) for vector in vectors]
    appeal = traits @ random.normal(0, 0.15, TRAITS) + random.normal(0, 0.3, ADS)
    appeal += 0.4 * traits[:, 0] * traits[:, 1]
    tastes, habits = random.normal(0, 0.15, (SITES, TRAITS)), random.normal(0, 0.6, USERS)
    names = ",".join(f"x{place}" for place in range(width))
    for name, rows in sizes.items():
        ads, users = ((count * random.random(rows) ** 3).astype(int) for count in (ADS, USERS))
        sites = random.integers(SITES, size=rows)
        margins = appeal[ads] + habits[users] + (traits[ads] * tastes[sites]).sum(1) - 2.5
        clicks = (random.logistic(size=rows) < margins).astype(int)
        for form, header, around in (("joined", "text", '"[{}]"'), ("apart", names, "{}")):
            with (folder / f"{form}-{name}.csv").open("w") as file:
                file.write(f"click,ad,user,site,{header}\n")
                for click, ad, user, site in zip(clicks, ads, users, sites, strict=True):
                    file.write(f"{click},a{ad},u{user},s{site},{around.format(texts[ad])}\n")


def train(folder: Path, way: str, options: list[str]) -> None:
    form, *words = WAYS[way]
    words += ["--model", "deep", "--format", "csv", "--label", "click", "--accept", "all"]
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        files = ["--data", folder / f"{form}-train.csv", "--eval", folder / f"{form}-test.csv"]
        files += ["--out", f"{scratch}/model", "--state", f"{scratch}/state"]
        output_of(NIGHTJAR, "train", *words, *files, *options)
        scores = json.loads(Path(scratch, "model/report.json").read_text())["eval"]
    seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    line = "log loss {logloss:.5f}, AUC {auc:.4f}, calibration {calibration:.3f}".format(**scores)
    print(f"{way:8} {line}, {seconds:.1f} CPU-seconds", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path, help="gets the rows, unless it exists")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--numbers", type=int, default=32, help="in a vector")
    parser.add_argument("--runs", type=int, default=2)
    parser.add_argument("--only", choices=WAYS)
    args, options = parser.parse_known_args()
    if not args.folder.exists():
        args.folder.mkdir(parents=True)
        write_logs(args.folder, args.numbers, {"train": args.rows, "test": 200_000})
    for seed in range(1, args.runs + 1):
        for way in [args.only] if args.only else WAYS:
            train(args.folder, way, [f"--seed={seed}", *options])


if __name__ == "__main__":
    main()
