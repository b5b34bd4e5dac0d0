#!/usr/bin/env python3
"""Times the main job and Vowpal Wabbit in turn, and compares their rows per CPU-second.

Vowpal Wabbit gets the first rows of the same data, already converted to its own format. Install it
with: micromamba create -p PREFIX -c conda-forge vowpalwabbit=9.10.0 python=3.12 setuptools=79
"""

import itertools
import re
import shutil
import statistics
import subprocess
import sys
from multiprocessing import Pool
from pathlib import Path

import train

NUMERIC_COLUMNS = 13


def token(column: int, value: str) -> str:
    if column < NUMERIC_COLUMNS:
        value = "n" if value[0] == "-" else str((int(value) + 1).bit_length() - 1)
    return f"{column}_{value}"


def converted(lines: list[str]) -> str:
    rows = []
    for line in lines:
        label, *values = line.rstrip("\n").split("\t")
        tokens = " ".join(token(column, value) for column, value in enumerate(values) if value)
        rows.append(f"{'1' if label == '1' else '-1'} | {tokens}\n")
    return "".join(rows)


def convert(data: Path, rows: int) -> Path:
    result = data / f"first-{rows}.vw"
    if not result.exists():
        files = (path.open() for path in sorted((data / "train").iterdir()))
        lines = itertools.islice(itertools.chain.from_iterable(files), rows)
        chunks = iter(lambda: list(itertools.islice(lines, 10_000)), [])
        with Pool() as pool, (data / "draft.vw").open("w") as draft:
            draft.writelines(pool.imap(converted, chunks))
        shutil.move(draft.name, result)
    return result


def run_peer(prefix: Path, text: Path, rows: int) -> float:
    """Returns rows a CPU-second."""
    settings = ["--loss_function", "logistic", "-b", "26", "-l", "0.3", "-d", str(text)]
    command = [str(prefix / "bin/python"), "-m", "vowpalwabbit", *settings]
    before = train.children_cpu_seconds()
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cpu = train.children_cpu_seconds() - before
    loss = re.search(r"average loss = (\S+)", done.stdout)
    if loss is None or f"number of examples = {rows}\n" not in done.stdout:
        sys.exit(f"Vowpal Wabbit did not train on {rows} rows:\n{done.stdout}")
    print(f"Vowpal Wabbit: {rows / cpu:.0f} rows/CPU-s, progressive loss {loss[1]}", flush=True)
    return rows / cpu


def main() -> None:
    parser = train.make_parser(__doc__)
    parser.add_argument("--vw", type=Path, required=True, metavar="PREFIX")
    parser.add_argument("--vw-rows", type=int, default=8_000_000)
    args, extra = parser.parse_known_args()
    reference = train.prepare(args.build, args.data, args.rows)
    text = convert(args.data, args.vw_rows)
    ours, theirs = [], []
    for _ in range(args.runs):
        ours.append(train.run_once(args, extra, reference)[1])
        theirs.append(run_peer(args.vw, text, args.vw_rows))
    our, their = statistics.median(ours), statistics.median(theirs)
    print(f"{our:.0f} against {their:.0f} rows/CPU-s: {our / their:.2f} times Vowpal Wabbit")


if __name__ == "__main__":
    main()
