"""Times Python workers against C++ workers, which pull and push the same skewed keys.

Each run is a real job, and its exported sums are checked. Run it with BUILD/python on PYTHONPATH.
It prints the time of one worker's loop, and the CPU time of the whole job from launch to model.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

import nightjar


class Seconds(NamedTuple):
    wall: float
    cpu: float
    job_cpu: float


def draw_keys(args: argparse.Namespace) -> NDArray[np.uint64]:
    random = np.random.default_rng(0)

    def draw(count: int) -> NDArray[np.uint64]:
        ranks = (args.rows ** random.random(count)).astype(np.uint64)
        keys: NDArray[np.uint64] = ranks * np.uint64(0x9E3779B97F4A7C15)
        return keys if args.sparse else keys % np.uint64(args.rows)

    def step() -> NDArray[np.uint64]:
        keys = draw(args.keys)
        while args.distinct and len(keys := np.unique(keys)) < args.keys:
            keys = np.concatenate([keys, draw(args.keys)])
        return random.permutation(keys)[: args.keys]

    return np.concatenate([step() for _ in range(args.steps)])


def children_cpu_seconds() -> float:
    return os.times().children_user + os.times().children_system


def run(args: argparse.Namespace, worker: list[str], keys: Path) -> Seconds:
    with tempfile.TemporaryDirectory(dir=keys.parent) as name:
        folder = Path(name)
        matrix = f"width = {args.width}" + ("" if args.sparse else f"\nsize = {args.rows}")
        (folder / "job.toml").write_text(
            f'workers = {args.workers}\nservers = 4\n[[matrix]]\nname = "m"\n{matrix}'
        )
        command = [args.build / "nightjar", "run", folder / "job.toml", "--out", folder / "model"]
        command += ["--", *worker, keys, str(args.keys), folder / "result"]
        start = children_cpu_seconds()
        done = subprocess.run(command, capture_output=True, text=True)
        job_cpu = children_cpu_seconds() - start
        if done.returncode != 0:
            sys.exit(done.stderr)
        distinct, counts = np.unique(np.fromfile(keys, np.uint64), return_counts=True)
        if not (nightjar.load(folder / "model").lookup(0, distinct) == counts[:, None]).all():
            sys.exit("the exported sums are wrong")
        wall, cpu = (folder / "result").read_text().split()
        return Seconds(float(wall), float(cpu), job_cpu)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default="build")
    parser.add_argument("--keys", type=int, default=100_000, help="in each step")
    parser.add_argument("--distinct", action="store_true", help="a step repeats no key")
    parser.add_argument("--rows", type=int, default=1 << 22, help="that keys are drawn from")
    parser.add_argument("--sparse", action="store_true", help="the matrix has no size")
    parser.add_argument("--width", type=int, default=1)
    parser.add_argument("--steps", type=int, default=300, help="of all workers together")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    if args.steps % args.workers != 0:
        parser.error("--steps must be a multiple of --workers")
    if args.distinct and args.keys > args.rows // 4:
        parser.error("--distinct needs four times as many --rows as --keys")
    workers = {
        "C++": [str(args.build / "bench/client/frames_worker")],
        "Python": [sys.executable, str(Path(__file__).resolve().with_name("frames_worker.py"))],
    }
    times: dict[str, list[Seconds]] = {name: [] for name in workers}
    with tempfile.TemporaryDirectory() as folder:
        keys = Path(folder) / "keys"
        draw_keys(args).tofile(keys)
        for _ in range(args.repeats):
            for name, worker in workers.items():
                times[name].append(run(args, worker, keys))
    for name, runs in times.items():
        for kind, seconds in zip(Seconds._fields, zip(*runs, strict=True), strict=True):
            each = sorted(1e9 * s / (args.steps * args.keys) for s in seconds)
            print(
                f"{name:7}{kind:8}{statistics.median(each):8.1f} ns a key"
                f"  ({each[0]:.1f} to {each[-1]:.1f})"
            )


if __name__ == "__main__":
    main()
