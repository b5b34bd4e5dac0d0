#!/usr/bin/python3
"""Writes the input and the job file of an audited job.

Every matrix holds exact integers. A dense matrix deals key k to shard k % servers, so a task can
put a row of its own on every shard.

    rows       One key for each input row, which adds 1 to it.
    bulk       Skewed keys, for load.
    authors    For each (attempt, task, shard): how many steps, and the sum of their numbers.
    witness-N  For each (task, shard): how many ticks, the sum of their marks, and the sum of the
               attempts that sent them. It ticks in every step, every second, or every third.

A job with a range of workers has these rows for every task that may ever join.

With `gradients`, bulk is a logistic matrix instead and gets bfloat16 pushes, which primaries merge
and backups defer. Its rate is so high that AdaGrad divides by beta alone, wherever windows close.
So each push adds exactly WEIGHT_UNIT. Its first keys count each (task, shard)'s steps.

With `sparse`, bulk has wide rows of floats that appear on first use, which primaries sum across
workers and log by number. Each push adds whole numbers that name its key, task and step.
"""

import argparse
import zlib
from functools import cache
from pathlib import Path

import numpy as np

ROWS, BULK, AUTHORS, FIRST_WITNESS = range(4)
BULK_SIZE = 1 << 16
ID_BASE = 4096  # A row's number is written as two digits, each exact in a float.
INPUT_BYTES_PER_WORKER = 128 << 10  # Rows are padded until every task gets several splits.
FILES = 4
GRADIENTS_SIZE = 5_000_000
WEIGHT_UNIT = 2**-12  # Small, so that squares stay too small to change the divisor.
# Beta is 10. Sums of up to 51 of these are exact in bfloat16, which is enough for ten workers.
GRADIENT = -10 * WEIGHT_UNIT
SPARSE_SIZE = 2_000_000
SPARSE_WIDTH = 4


def period(matrix: int) -> int:
    return 1 + max(0, matrix - FIRST_WITNESS) % 3


def clock_at(matrix: int, step: int) -> int:
    """How often the steps before `step` ticked the matrix."""
    return -(-step // period(matrix))


def mark(task, matrix, clock):
    """20 bits that stand for one update. Takes integers or arrays."""
    mixed = (task * 7919 + matrix * 104729 + clock * 1299709 + 1) % 2147483647
    return 1 + (mixed * mixed % 2147483647 * mixed) % 1048573


def salt_of(job_id: str) -> int:
    """What a job adds to the clocks of its marks. It is 0 for an empty id."""
    return zlib.crc32(job_id.encode())


@cache
def strata(first: int, count: int, size: int) -> tuple[np.ndarray, np.ndarray]:
    """The starts and widths of ever wider ranges of keys."""
    spread = (size - first - count) * np.linspace(0, 1, count + 1) ** 4
    edges = first + np.arange(count + 1) + spread.astype(np.int64)
    return edges[:-1], np.diff(edges)


def gradient_keys(job, task: int, step: int, count: int, size: int = GRADIENTS_SIZE) -> np.ndarray:
    """Distinct and skewed, and the same in every attempt."""
    starts, widths = strata(job.workers * job.servers, count, size)
    drawn = starts + (widths * np.random.default_rng([task, step]).random(count)).astype(np.int64)
    return np.concatenate([drawn, task * job.servers + np.arange(job.servers)])


def sparse_push(task: int, step: int, draws: int) -> tuple[np.ndarray, np.ndarray]:
    """Keys and their rows, the same in every attempt. Hot keys repeat, and new ones keep coming."""
    drawn = SPARSE_SIZE * np.random.default_rng([task, step]).random(draws) ** 8
    keys = np.unique(drawn.astype(np.int64))
    return keys, np.stack(np.broadcast_arrays(1, keys % 7, task, step % 5), 1).astype(np.float32)


def row_numbers(values: np.ndarray) -> np.ndarray:
    digits = values.astype(np.int64).reshape(-1, 2) - 1
    return digits[:, 0] * ID_BASE + digits[:, 1]


def write_input(folder: Path, rows: int, workers: int) -> None:
    folder.mkdir(parents=True)
    width = workers * INPUT_BYTES_PER_WORKER // rows
    for part in range(FILES):
        with (folder / f"part-{part}.svm").open("w") as file:
            for row in range(rows * part // FILES, rows * (part + 1) // FILES):
                file.write(f"0 1:{row // ID_BASE + 1} 2:{row % ID_BASE + 1}".ljust(width) + "\n")


def job_file(
    rows: int, workers: int, servers: int, matrices: int, step_rows: int, bulk: str | None = None
) -> str:
    cells = workers * servers
    most_attempts = min(1000, max(8, 500_000 // cells))
    shapes = [("rows", rows, 1), ("bulk", BULK_SIZE, 1), ("authors", most_attempts * cells, 2)]
    shapes += [(f"witness-{n}", cells, 3) for n in range(matrices - FIRST_WITNESS)]
    text = f'format = "libsvm"\nworkers = {workers}\nservers = {servers}\nstep-rows = {step_rows}\n'
    text += 'accept = ["one-class"]\n'  # The rows are only counted, so all have one label.
    for name, size, width in shapes:
        counts = f'width = {width}\nsize = {size}\nrule = "count"'
        text += f'\n[[matrix]]\nname = "{name}"\n{bulk if bulk and name == "bulk" else counts}\n'
    return text


def prepare(
    folder: Path,
    workers: int,
    servers: int,
    steps: int,
    matrices: int = 6,
    step_rows: int = 8,
    gradients: bool = False,
    weights: int = GRADIENTS_SIZE,
    sparse: bool = False,
) -> None:
    """Writes folder/input and folder/job.toml."""
    if matrices <= FIRST_WITNESS:
        raise ValueError(f"the workload needs more than {FIRST_WITNESS} matrices")
    rows = workers * steps * step_rows
    write_input(folder / "input", rows, workers)
    bulk = None
    if sparse:
        bulk = f'width = {SPARSE_WIDTH}\nrule = "sum"'
    elif gradients:
        bulk = f'width = 1\nsize = {weights}\nrule = "adagrad"\nlearning-rate = 1e9'
    (folder / "job.toml").write_text(job_file(rows, workers, servers, matrices, step_rows, bulk))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="gets input/ and job.toml")
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--servers", type=int, required=True)
    parser.add_argument("--steps", type=int, required=True, help="input for so many steps a task")
    parser.add_argument("--matrices", type=int, default=6)
    parser.add_argument("--gradients", action="store_true", help="for up to ten workers")
    parser.add_argument("--weights", type=int, default=GRADIENTS_SIZE, help="with --gradients")
    parser.add_argument("--sparse", action="store_true", help="wide rows under any key")
    prepare(**vars(parser.parse_args()))
