"""Times one Python worker against one C++ worker, which pull and push the same skewed keys.

Each run is a real job, and its exported sums are checked. Run it with BUILD/python on PYTHONPATH.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import nightjar

ROWS = 1 << 22


def run(
    args: argparse.Namespace, worker: list[str], keys: NDArray[np.uint64]
) -> tuple[float, float]:
    """The wall and CPU seconds of the worker's loop."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        keys.tofile(folder / "keys")
        (folder / "job.toml").write_text(
            f'workers = 1\nservers = 4\n[[matrix]]\nname = "m"\nsize = {ROWS}\nwidth = {args.width}'
        )
        command = [args.build / "nightjar", "run", folder / "job.toml", "--out", folder / "model"]
        command += ["--", *worker, folder / "keys", str(args.keys), folder / "result"]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stderr)
        distinct, counts = np.unique(keys, return_counts=True)
        if not (nightjar.load(folder / "model").lookup(0, distinct) == counts[:, None]).all():
            sys.exit("the exported sums are wrong")
        wall, cpu = (folder / "result").read_text().split()
        return float(wall), float(cpu)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default="build")
    parser.add_argument("--keys", type=int, default=100_000, help="in each step")
    parser.add_argument("--width", type=int, default=1)
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    workers = {
        "C++": [str(args.build / "bench/client/frames_worker")],
        "Python": [sys.executable, str(Path(__file__).resolve().with_name("frames_worker.py"))],
    }
    times: dict[str, list[tuple[float, float]]] = {name: [] for name in workers}
    for seed in range(args.repeats):
        ranks = ROWS ** np.random.default_rng(seed).random(args.steps * args.keys)
        keys = ranks.astype(np.uint64) * np.uint64(2654435761) % np.uint64(ROWS)
        for name, worker in workers.items():
            times[name].append(run(args, worker, keys))
    for name, runs in times.items():
        for kind, seconds in zip(("wall", "CPU"), zip(*runs, strict=True), strict=True):
            each = sorted(1e9 * s / (args.steps * args.keys) for s in seconds)
            print(
                f"{name:7}{kind:5}{statistics.median(each):8.1f} ns a key"
                f"  ({each[0]:.1f} to {each[-1]:.1f})"
            )


if __name__ == "__main__":
    main()
