"""Times a deep model's scoring through every interface, and ONNX Runtime on its network alone.

    nightjar generate ads --out ads --rows 4000000 --test-rows 1000000
    nightjar train --model deep --format criteo --data ads/train --out model
    bench/serving/versus_onnx.py model ads/test/part-00000.tsv [--avx2]

Prints CPU-microseconds a row: the least, the median and the most of the rounds, which take turns.
Needs onnx, onnxruntime and pyarrow.
"""

import argparse
import ctypes
import importlib
import json
import os
import re
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import pyarrow.csv
import pyarrow.parquet
from onnx import TensorProto, helper, numpy_helper

COLUMNS = [f"I{n}" for n in range(1, 14)] + [f"C{n}" for n in range(1, 27)]


def network_like(model: Path) -> tuple[Any, int]:
    """A session with one thread, and its number of inputs. The weights do not affect its speed."""
    layers = json.loads((model / "report.json").read_text())["model"]["job"]["matrices"][1:]
    nodes, weights, last = [], [], "x"
    for i, layer in enumerate(layers):
        drawn = np.random.default_rng(i).random((int(layer["rows"]), layer["width"]), np.float32)
        weights.append(numpy_helper.from_array(drawn[:-1] - 0.5, f"w{i}"))
        weights.append(numpy_helper.from_array(drawn[-1], f"b{i}"))
        nodes.append(helper.make_node("Gemm", [last, f"w{i}", f"b{i}"], [f"sum{i}"]))
        step = "Sigmoid" if layer is layers[-1] else "Relu"
        nodes.append(helper.make_node(step, [f"sum{i}"], [last := f"y{i}"]))
    inputs = int(layers[0]["rows"]) - 1
    x = helper.make_tensor_value_info("x", TensorProto.FLOAT, [None, inputs])
    y = helper.make_tensor_value_info(last, TensorProto.FLOAT, [None, 1])
    graph = helper.make_graph(nodes, "network", [x], [y], weights)
    made = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(made.SerializeToString(), options), inputs


def time_calls(call: Callable[[Any], object], batches: Sequence[object], rows: int) -> float:
    start = time.thread_time()
    for batch in batches:
        call(batch)
    return (time.thread_time() - start) * 1e6 / (rows * len(batches))


def time_command(rows: int, *words: object) -> float:
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    subprocess.run([str(w) for w in words], stdout=subprocess.DEVNULL, check=True)
    return (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before) * 1e6 / rows


def time_library(*words: object) -> float:
    output = subprocess.check_output([str(w) for w in words], text=True)
    return float(re.findall(r"CPU ([0-9.]+)", output)[0])


def open_in_c(build: Path, model: Path) -> Callable[[list[bytes]], float]:
    """Gives a function that scores lines by the C interface, and returns that call's CPU time."""
    c = ctypes.CDLL(str(build / "libnightjar_model.so"))
    c.nightjar_model_open.restype = c.nightjar_scorer_create.restype = ctypes.c_void_p
    opened = ctypes.c_void_p(c.nightjar_model_open(bytes(model), ctypes.c_double(0)))
    names = (ctypes.c_char_p * 40)(*(name.encode() for name in ["label", *COLUMNS]))
    scorer = ctypes.c_void_p(c.nightjar_scorer_create(opened, names, ctypes.c_size_t(len(names))))

    def score(lines: list[bytes]) -> float:
        text = np.frombuffer(b"".join(lines), np.uint8)
        ends = np.flatnonzero(text <= ord("\n"))
        starts = np.concatenate([[0], ends[:-1] + 1])
        values = np.stack([starts + text.ctypes.data, ends - starts], axis=1)
        scores = np.empty(len(lines), np.float32)
        call = (scorer, values.ctypes, ctypes.c_size_t(len(lines)), scores.ctypes)
        start = time.thread_time()
        if c.nightjar_score(*call) != 0:
            raise SystemExit("the C library cannot score these rows")
        return time.thread_time() - start

    return score


def race(args: argparse.Namespace, rows: int = 100, calls: int = 50) -> None:
    """The two take turns of a few milliseconds, so that both meet the same load."""
    score, (session, inputs) = open_in_c(args.build, args.model), network_like(args.model)
    given = [{"x": np.ones((rows, inputs), np.float32)}] * calls
    lines = args.data.read_bytes().splitlines(keepends=True)
    for row, line in enumerate(lines if args.context else []):
        fields, first = line.split(b"\t"), lines[row - row % rows].split(b"\t")
        fields[::2] = first[::2]
        lines[row] = b"\t".join(fields)
    turns = []
    for turn in [*range(len(lines) // (rows * calls))] * args.rounds:
        firsts = range(turn * calls * rows, (turn + 1) * calls * rows, rows)
        ours = sum(score(lines[first : first + rows]) for first in firsts) * 1e6 / (rows * calls)
        theirs = time_calls(partial(session.run, None), given, rows)
        turns.append((ours, theirs, ours / theirs))
    for name, times in zip(("C", "ONNX Runtime", "Ratio"), np.transpose(turns), strict=True):
        print(
            f"{name} in turns, percentiles 2, 25, 50, 75:",
            np.percentile(times, [2, 25, 50, 75]).round(2),
        )


def cases(args: argparse.Namespace, scratch: Path) -> dict[str, Callable[[], float]]:
    sys.path.insert(0, str(args.build / "python"))
    model = importlib.import_module("nightjar").load(args.model)
    table = pyarrow.csv.read_csv(
        args.data,
        pyarrow.csv.ReadOptions(column_names=["label", *COLUMNS]),
        pyarrow.csv.ParseOptions(delimiter="\t"),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(COLUMNS[13:], "string")),
    )
    session, inputs = network_like(args.model)
    found: dict[str, Callable[[], float]] = {}
    for rows in args.rows:
        calls = min(len(table) // rows, 2000)
        given = [{"x": np.ones((rows, inputs), np.float32)}] * calls
        tables = [table.slice(call * rows, rows) for call in range(calls)]
        lists = [some.to_pydict() for some in tables]
        library = (args.build / "bench/serving/score_latency", args.model, args.data, rows)
        found |= {
            f"ONNX Runtime, {rows}": partial(time_calls, partial(session.run, None), given, rows),
            f"C++, {rows}": partial(time_library, *library),
            f"Python lists, {rows}": partial(time_calls, model.predict, lists, rows),
            f"Python Arrow, {rows}": partial(time_calls, model.predict, tables, rows),
        }
    for rows in (1000, len(table)):
        some, stem = table.slice(0, rows), scratch / str(rows)
        tabs = pyarrow.csv.WriteOptions(include_header=False, delimiter="\t", quoting_style="none")
        pyarrow.csv.write_csv(some, f"{stem}.tsv", tabs)
        pyarrow.csv.write_csv(some, f"{stem}.csv")
        pyarrow.parquet.write_table(some, f"{stem}.parquet")
        for form in ("tsv", "csv", "parquet"):
            words = (args.build / "nightjar", "predict", args.model, "--data", f"{stem}.{form}")
            found[f"predict {form}, {rows}"] = partial(time_command, rows, *words)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[2] / "build")
    parser.add_argument("--rows", type=int, nargs="+", default=[1, 100, 10_000], help="In a call")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--avx2", action="store_true", help="Hide wider vectors from everything")
    parser.add_argument("--race-only", action="store_true", help="Only C against ONNX Runtime")
    parser.add_argument(
        "--context", action="store_true", help="In the race, a call's rows share half the columns"
    )
    args = parser.parse_args()
    if args.avx2 and "LD_AUDIT" not in os.environ:
        os.environ["LD_AUDIT"] = str(args.build.resolve() / "libonly_avx2.so")
        os.execv(sys.executable, [sys.executable, *sys.argv])
    race(args)
    if args.race_only:
        return
    with tempfile.TemporaryDirectory() as scratch:
        timed = cases(args, Path(scratch))
        rounds = [{name: case() for name, case in timed.items()} for _ in range(args.rounds)]
    for name in timed:
        times = [each[name] for each in rounds]
        print(f"{name:26} {min(times):8.2f} {statistics.median(times):8.2f} {max(times):8.2f}")


if __name__ == "__main__":
    main()
