"""Times a ranking request through HTTP, Python and C, with its user repeated and sent once.

    PYTHON bench/serving/ranking.py FOLDER --prepare    Generates logs and trains the models, once.
    PYTHON bench/serving/ranking.py FOLDER

PYTHON has PyTorch. A user has 20 categories and a history of 50 items, and a candidate has 4
columns. The models are `deep` and a module of the same size. Each figure is the median and the 99th
percentile of one client's calls, in milliseconds. All ways must give the same scores.
"""

import argparse
import ctypes
import http.client
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn

BUILD = Path(os.environ.get("NIGHTJAR_BUILD", "build")).resolve()
sys.path.insert(0, str(BUILD / "python"))

import nightjar  # noqa: E402
import nightjar.torch as nt  # noqa: E402

PLAIN = [f"user{n}" for n in range(20)]
USER = [*PLAIN, "history"]
CANDIDATE = ["item", "seller", "topic", "slot"]
Columns = dict[str, list[str]]


class Ranker(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.plain = nt.Embedding(PLAIN + CANDIDATE, 16)
        self.history = nt.EmbeddingBag("history", 16)
        layers = nn.Linear(25 * 16, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU()
        self.network = nn.Sequential(nn.Flatten(), *layers, nn.Linear(128, 1))

    def forward(self, batch: nt.Batch) -> torch.Tensor:
        return self.network(torch.cat([self.plain(batch), self.history(batch)], 1))


def draw_columns(rows: int, seed: int) -> Columns:
    draw = np.random.default_rng(seed)

    def ids(count: int) -> list[str]:
        return [f"v{n:x}" for n in draw.zipf(1.2, count) % 1_000_000]

    history = ["|".join(ids(50)) for _ in range(rows)]
    return {name: ids(rows) for name in PLAIN + CANDIDATE} | {"history": history}


def prepare(folder: Path) -> None:
    folder.mkdir(parents=True)
    columns = draw_columns(100_000, 1)
    columns["click"] = [str(int(item < "v3")) for item in columns["item"]]
    lines = [list(columns), *zip(*columns.values(), strict=True)]
    (folder / "log.csv").write_text("".join(",".join(line) + "\n" for line in lines))
    (folder / "job.toml").write_text("format = 'csv'\nlabel = 'click'\nlist = 'history:|'\n")
    train = partial(nightjar.train, folder / "job.toml", data=folder / "log.csv", accept="all")
    train(out=folder / "deep", model="deep")
    train(out=folder / "module", program=[sys.executable, __file__, folder, "--train"])


def show(name: str, call: Callable[[], Any], expected: Any, seconds: float) -> None:
    assert np.allclose(call(), expected, atol=1e-6), name
    times: list[float] = []
    while sum(times) < seconds:
        start = time.perf_counter()
        call()
        times.append(time.perf_counter() - start)
    median, slow = 1000 * np.percentile(times, [50, 99])
    print(f"  {name}: {median:.2f}, {slow:.2f}", flush=True)


@contextmanager
def served(words: list[object]) -> Iterator[Callable[[bytes], list[float]]]:
    with subprocess.Popen(list(map(str, words)), stderr=subprocess.PIPE, text=True) as process:
        try:
            urls = (re.search(r"http://(\S+?)(/\S+)", line) for line in process.stderr or ())
            address, path = next(filter(None, urls)).groups()
            connection = http.client.HTTPConnection(address)

            def post(body: bytes) -> list[float]:
                connection.request("POST", f"{path}/infer", body)
                return list(json.load(connection.getresponse())["outputs"][0]["data"])

            yield post
        finally:
            process.terminate()


def body_of(columns: Columns) -> bytes:
    inputs = [
        {"name": name, "datatype": "BYTES", "shape": [len(own)], "data": own}
        for name, own in columns.items()
    ]
    return json.dumps({"inputs": inputs}, separators=(",", ":")).encode()


class Value(ctypes.Structure):
    _fields_ = (("data", ctypes.c_char_p), ("size", ctypes.c_size_t))


def call_in_c(model: Path, columns: Columns) -> Callable[[], Any]:
    library = ctypes.CDLL(str(BUILD / "libnightjar_model.so"))
    library.nightjar_model_open.restype = library.nightjar_scorer_create.restype = ctypes.c_void_p
    opened = ctypes.c_void_p(library.nightjar_model_open(bytes(model), ctypes.c_double(0)))
    names = (ctypes.c_char_p * len(columns))(*(name.encode() for name in columns))
    scorer = library.nightjar_scorer_create(opened, names, ctypes.c_size_t(len(columns)))
    shared = [own[0] for own in columns.values() if len(own) == 1]
    rows = list(zip(*(own for own in columns.values() if len(own) > 1), strict=True))
    arguments: list[object] = [ctypes.c_void_p(scorer)]
    for texts, count in (shared, len(shared)), ([text for row in rows for text in row], len(rows)):
        values = (Value * len(texts))(*(Value(text.encode(), len(text)) for text in texts))
        arguments += [values, ctypes.c_size_t(count)]
    scores = (ctypes.c_float * len(rows))()
    return lambda: library.nightjar_score_shared(*arguments, scores) or scores


def time_model(folder: Path, kind: str, seconds: float) -> None:
    model = folder / kind
    scorer: Any = nightjar.load(model) if kind == "deep" else nt.load(model, Ranker)
    serve: list[object] = [sys.executable, __file__, folder, "--serve"]
    if kind == "deep":
        serve = [BUILD / "nightjar", "serve", model, "--listen", "127.0.0.1:0"]
    with served(serve) as post:
        for rows in 200, 2000:
            drawn = draw_columns(rows, 2)
            once = {name: drawn[name][:1] for name in USER} | {n: drawn[n] for n in CANDIDATE}
            repeated = {name: own * (rows // len(own)) for name, own in once.items()}
            expected = scorer.predict(repeated)
            for way, columns in ("repeated", repeated), ("once", once):
                body = body_of(columns)
                print(f"{kind}, {rows} candidates, user {way}, {len(body) / 1000:.0f} KB")
                show("HTTP", partial(post, body), expected, seconds)
                show("Python", partial(scorer.predict, columns), expected, seconds)
                if kind == "deep":
                    show("C", call_in_c(model, columns), expected, seconds)
    for count in 100_000, 1_000_000:
        items, start = [f"v{n:x}" for n in range(count)], time.perf_counter()
        scorer.embeddings("item", items)
        print(f"{kind}, {count} embeddings: {1000 * (time.perf_counter() - start):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=1, help="for each figure")
    parser.add_argument("--prepare", action="store_true")
    for role in "--train", "--serve":  # It starts itself with these.
        parser.add_argument(role, action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    torch.set_num_threads(1)
    if options.prepare:
        prepare(options.folder)
    elif options.train:
        nt.train(Ranker)
    elif options.serve:
        nt.serve(Ranker, options.folder / "module", listen="127.0.0.1:0")
    else:
        for kind in "deep", "module":
            time_model(options.folder, kind, options.seconds)


if __name__ == "__main__":
    main()
