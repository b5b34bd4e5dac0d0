"""Times scoring through the command, the C library and Python, at two sizes.

    bench/serving/interfaces.py FOLDER --prepare    Generates logs and trains the models, once.
    bench/serving/interfaces.py FOLDER

With --build DIR --files-only, it times `eval` and `predict` of another release. Prepare with the
oldest release that is to be compared. Python's figures need pandas and pyarrow.
"""

import argparse
import importlib
import resource
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

# Rows trained, rows scored, and the table's weights.
SIZES = {"small": (5_000_000, 1_000_000, 1 << 24), "large": (50_000_000, 10_000_000, 1 << 30)}
COLUMNS = [f"I{n}" for n in range(1, 14)] + [f"C{n}" for n in range(1, 27)]


def run(*words: object, stdin: bytes | None = None) -> None:
    subprocess.run([str(w) for w in words], input=stdin, stdout=subprocess.DEVNULL, check=True)


def prepare(nightjar: Path, folder: Path, size: str) -> None:
    rows, scored, weights = SIZES[size]
    counts = ["--rows", rows, "--test-rows", scored]
    run(nightjar, "generate", "clicks", "--out", folder, "--seed", 31, "--tail", 0.1, *counts)
    job = ["--data", folder / "train", "--format", "criteo", "--weights", weights]
    run(nightjar, "train", *job, "--out", folder / "model")
    shutil.rmtree(folder / "train")
    run("sh", "-c", 'cat "$0"/test/* | head -n 1000000 > "$0"/some.tsv', folder)


def command_seconds(*words: object, stdin: bytes | None = None) -> str:
    """Wall time, and then CPU time."""
    start, before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    run(*words, stdin=stdin)
    cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    return f"{time.monotonic() - start:.2f}/{cpu:.2f}"


def time_commands(nightjar: Path, folder: Path, files_only: bool) -> None:
    cases = ["eval", "predict"]
    if not files_only:
        cases += ["eval --by I9", "explain", "explain --row 900000"]
    for case in cases:
        command, *options = case.split()
        words = [nightjar, command, folder / "model", "--data", folder / "test", *options]
        print(case, command_seconds(*words), end="; ")
    if not files_only:
        text = (folder / "some.tsv").read_bytes()
        print(
            "1M piped", command_seconds(nightjar, "predict", folder / "model", stdin=text), end=""
        )
    print()


def microseconds(call: Callable[[], object], rows: int, repeats: int = 1) -> str:
    start = time.perf_counter()
    for _ in range(repeats):
        call()
    return f"{(time.perf_counter() - start) / rows / repeats * 1e6:.2f}"


def time_python(folder: Path) -> None:
    nightjar, pandas, pyarrow = map(importlib.import_module, ["nightjar", "pandas", "pyarrow"])
    model = nightjar.load(folder / "model")
    frame = pandas.read_csv(folder / "some.tsv", sep="\t", names=["y", *COLUMNS], nrows=200_000)
    table = pyarrow.Table.from_pandas(frame)
    cases = {"frame": frame, "Arrow": table, "dict": table.to_pydict()}
    print("Python, us a row:", end=" ")
    for name, data in cases.items():
        print(name, microseconds(partial(model.predict, data), len(frame)), end="; ")
    cases = {"frame": frame[:1], "Arrow": table[:1], "dict": table[:1].to_pydict()}
    for name, data in cases.items():
        print(f"one-row {name}", microseconds(partial(model.predict, data), 1, 200), end="; ")
    print("explain", microseconds(partial(model.explain, table[:1].to_pylist()[0]), 1, 200))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--sizes", nargs="+", default=list(SIZES))
    parser.add_argument("--prepare", action="store_true")
    parser.add_argument("--files-only", action="store_true")
    options = parser.parse_args()
    sys.path.insert(0, str(options.build / "python"))
    for size in options.sizes:
        folder = options.folder / size
        if options.prepare:
            prepare(options.build / "nightjar", folder, size)
            continue
        print(f"{size}, wall/CPU seconds:", end=" ")
        time_commands(options.build / "nightjar", folder, options.files_only)
        if options.files_only:
            continue
        latency = options.build / "bench/serving/score_latency"
        for rows, threads in (1, 1), (64, 1), (1, 16):
            words = [latency, folder / "model", folder / "some.tsv", rows, threads]
            print(subprocess.check_output([str(word) for word in words], text=True), end="")
        time_python(folder)


if __name__ == "__main__":
    main()
