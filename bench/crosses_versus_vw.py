#!/usr/bin/env python3
"""Trains Nightjar and Vowpal Wabbit on the same rows with the same crosses, in turn.

Prints each run's held-out log loss and rows per CPU-second. Vowpal Wabbit gets its own format,
converted beforehand, and several settings. versus_vw.py says how to install it.
Options that this script does not know go to `nightjar train`.
"""

import argparse
import json
import re
import string
import subprocess
import tempfile
from collections.abc import Callable
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from quality import CROSSES, PLANTED_PAIRS
from train import children_cpu_seconds, output_of

COLUMNS = [f"I{n}" for n in range(1, 14)] + [f"C{n}" for n in range(1, 27)]
CROSSED = sorted({name for pair in PLANTED_PAIRS for name in pair.split(":")})
NAMESPACES = dict(zip(CROSSED, string.ascii_lowercase, strict=False))
SETTINGS = [
    "-l 0.4",
    "-l 0.6",
    "--ftrl --ftrl_alpha 0.1 --ftrl_beta 1",
    "--ftrl --ftrl_alpha 0.14 --ftrl_beta 1",
]


def token(name: str, value: str) -> str:
    """Numbers get the planted model's buckets, and an empty field is a value."""
    if name[0] == "I" and value and int(value) > 2:
        value = f"b{int(value).bit_length()}"
    return f"{name}_{value}"


def converted(part: Path) -> str:
    """Each crossed column has a namespace."""
    rows = []
    for line in part.read_text().splitlines():
        label, *values = line.split("\t")
        plain, crossed = [], []
        for name, value in zip(COLUMNS, values, strict=True):
            word = token(name, value)
            if name in NAMESPACES:
                crossed.append(f"|{NAMESPACES[name]} {word}")
            else:
                plain.append(word)
        rows.append(f"{'1' if label == '1' else '-1'} | {' '.join(plain + crossed)}\n")
    return "".join(rows)


def run_peer(prefix: Path, *words: object) -> str:
    command = [prefix / "bin/python", "-m", "vowpalwabbit", "--loss_function", "logistic", *words]
    return subprocess.check_output(list(map(str, command)), stderr=subprocess.STDOUT, text=True)


def cpu_seconds(run: Callable[[], object]) -> float:
    before = children_cpu_seconds()
    run()
    return children_cpu_seconds() - before


def compare(args: argparse.Namespace, extra: list[str], folder: Path) -> None:
    nightjar = args.build / "nightjar"
    sizes = ["--rows", args.rows, "--test-rows", 300_000, "--seed", 5]
    output_of(nightjar, "generate", "clicks", "--interactions", 1, "--out", folder, *sizes)
    for name in ("train", "test"):
        with Pool(4) as pool, (folder / f"{name}.vw").open("w") as text:
            text.writelines(pool.imap(converted, sorted((folder / name).iterdir())))
    pairs = ["".join(NAMESPACES[name] for name in pair.split(":")) for pair in PLANTED_PAIRS]
    theirs = ["-b", 26, "-d", folder / "train.vw", "-f", folder / "model.vw"]
    theirs += [word for pair in pairs for word in ("-q", pair)]
    ours = ["train", "--format", "criteo", "--data", folder / "train", *CROSSES, *extra]
    for number, setting in enumerate(SETTINGS):
        model = folder / f"model{number}"
        cpu = cpu_seconds(partial(output_of, nightjar, *ours, "--out", model))
        scores = json.loads(output_of(nightjar, "eval", model, "--data", folder / "test", "--json"))
        print(f"Nightjar: {scores['logloss']:.5f}, {args.rows / cpu:.0f} rows/CPU-s", flush=True)
        cpu = cpu_seconds(partial(run_peer, args.vw, *theirs, *setting.split()))
        scored = run_peer(args.vw, "-t", "-i", folder / "model.vw", "-d", folder / "test.vw")
        loss = re.findall(r"average loss = (\S+)", scored)[0]
        print(f"Vowpal Wabbit {setting}: {loss}, {args.rows / cpu:.0f} rows/CPU-s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scratch", type=Path, metavar="SCRATCH", help="takes 700 bytes a row")
    parser.add_argument("--vw", type=Path, required=True, metavar="PREFIX")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    args, extra = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=args.scratch) as folder:
        compare(args, extra, Path(folder))


if __name__ == "__main__":
    main()
