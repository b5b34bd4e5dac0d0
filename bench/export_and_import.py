#!/usr/bin/env python3
"""Times a job that starts a table from Parquet and takes no step, and `export` of its model.

Needs pyarrow and GNU time. The phase `planning` deals the vectors, and `loading` imports them.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

GROUP_ROWS = 1 << 20  # pyarrow's default.
JOB = """workers = 1
[[matrix]]
name = "vectors"
width = {width}
rule = "rowwise-adagrad"
precision = "{precision}"
from = "vectors.parquet"
"""


def write_vectors(path: Path, rows: int, width: int) -> None:
    draw = np.random.default_rng(1)
    schema = pa.schema({"key": pa.uint64(), "values": pa.list_(pa.float32(), width)})
    with pq.ParquetWriter(path, schema) as writer:
        for first in range(0, rows, GROUP_ROWS):
            count = min(GROUP_ROWS, rows - first)
            values = draw.standard_normal(count * width, np.float32)
            keys = draw.integers(0, 2**64, count, np.uint64)
            vectors = pa.FixedSizeListArray.from_arrays(values, width)
            writer.write_table(pa.table([keys, vectors], schema=schema))


def measure(*words: object) -> str:
    with tempfile.NamedTemporaryFile("r") as usage:
        began = time.monotonic()
        command = ["/usr/bin/time", "-f", "%U %S %M", "-o", usage.name, *map(str, words)]
        done = subprocess.run(command, capture_output=True, text=True)
        seconds = time.monotonic() - began
        if done.returncode != 0:
            raise SystemExit(done.stderr)
        user, system, kib = map(float, usage.read().split())
    return f"{seconds:.2f} s, {user + system:.2f} CPU-s, largest process {kib / 1024:.0f} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--rows", type=int, nargs="+", default=[10_000, 20_000_000])
    parser.add_argument("--width", type=int, default=16)
    parser.add_argument("--precision", choices=["bfloat16", "float32"], default="bfloat16")
    parser.add_argument("--scratch", type=Path)
    args = parser.parse_args()
    nightjar = args.build / "nightjar"
    os.environ["PYTHONPATH"] = str(args.build.resolve() / "python")
    worker = ["/usr/bin/python3", "-c", "import nightjar; nightjar.join().finish()"]
    for rows in args.rows:
        with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
            folder = Path(scratch)
            model, tables = folder / "model", folder / "tables"
            write_vectors(folder / "vectors.parquet", rows, args.width)
            (folder / "job.toml").write_text(JOB.format(**vars(args)))
            job = measure(nightjar, "run", folder / "job.toml", "--out", model, "--", *worker)
            phases = json.loads((model / "report.json").read_text())["phases"]
            print(f"{rows} rows, from: {job}; {phases}")
            export = measure(nightjar, "export", model, "--format", "parquet", "--out", tables)
            assert pq.read_metadata(tables / "vectors.parquet").num_rows == rows
            size = (tables / "vectors.parquet").stat().st_size
            print(f"{rows} rows, export: {export}; {size / 1e6:.1f} MB", flush=True)


if __name__ == "__main__":
    main()
