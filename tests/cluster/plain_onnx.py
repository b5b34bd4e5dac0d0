"""`plain_onnx.py TABLES NETWORK [OUTPUT...] < FILE` scores CSV rows with an exported deep model.

It follows the manual, and knows categories, numbers, lists, vectors and times, in their plain
spellings, and shared tables.
"""

import ast
import bisect
import csv
import json
import struct
import sys
from datetime import datetime
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow.parquet as pq


def mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def text(seed, value):
    data = value.encode()
    for i in range(0, max(len(data), 1), 8):
        seed = mix(seed ^ int.from_bytes(data[i : i + 8], "little"))
    return seed


def number(seed, x, cuts=(), octave_bits=0):
    bits = int.from_bytes(struct.pack("<d", x + 0.0), "little")
    top, part = bits >> 51, bits & 2**52 - 2 ** (52 - octave_bits)
    return mix(seed ^ ((top if 2 <= abs(x) < 4 else top | 1) | bisect.bisect(cuts, x) << 13 | part))


def tag(seed, feature):
    return feature ^ ((feature ^ feature >> 32 ^ seed) & 0xFFFF)


def keys_of(name, encoding, value):
    """The column's own key, and those of its distinct items."""
    seed = text(0, name)
    table = encoding["table"] and text(0, encoding["table"])
    if encoding["type"] == "LIST" and value:
        items = value.split(encoding["list_separator"])
        keys = {tag(table or seed, text(table or mix(seed ^ 2**64 - 1), item)) for item in items}
        return number(seed, len(items)), keys
    if encoding["type"] == "NUMBER" and value:
        return number(seed, float(value), encoding["cuts"], encoding["octave_bits"]), ()
    if encoding["type"] == "VECTOR" and value:
        return mix(seed ^ 1), ()
    if encoding["type"] in ("HOUR", "WEEKDAY"):
        time = datetime.fromisoformat(value)
        place = time.hour if encoding["type"] == "HOUR" else time.isoweekday() % 7
        return mix(seed ^ (1 + place)), ()
    shared = table and encoding["type"] == "CATEGORY"
    return tag(table, text(table, value)) if shared else text(seed, value), ()


def vector_of(encoding, value):
    if not value:
        return np.full(len(encoding["vector"]["means"]), np.nan)
    return np.array(ast.literal_eval(value), float)  # None becomes NaN.


job = json.loads(Path(sys.argv[1], "model.json").read_text())["model"]["job"]
columns = list(zip(job["input"]["columns"], job["input"]["encodings"], strict=True))
embeddings = job["matrices"][0]
stored = pq.read_table(Path(sys.argv[1], embeddings["name"] + ".parquet")).to_pydict()
row_of = dict(zip(stored["key"], np.array(stored["values"]), strict=True))

records = list(csv.DictReader(sys.stdin))
keys = np.zeros((len(records), len(columns)), np.uint64)
rows = np.zeros((*keys.shape, embeddings["width"]), np.float32)
for i, record in enumerate(records):
    for j, (name, encoding) in enumerate(columns):
        key, items = keys_of(name, encoding, record[encoding["source"]])
        keys[i, j] = key
        rows[i, j] = row_of.get(key, 0) + sum(row_of.get(k, 0) / len(items) ** 0.5 for k in items)

inputs = {"rows": rows, "keys": keys.view(np.int64)}
if vectors := [encoding for _, encoding in columns if encoding["type"] == "VECTOR"]:
    numbers = [
        np.hstack([vector_of(v, record[v["source"]]) for v in vectors]) for record in records
    ]
    inputs["vectors"] = np.array(numbers, np.float32)

options = onnxruntime.SessionOptions()
options.intra_op_num_threads = 1
session = onnxruntime.InferenceSession(sys.argv[2], options)
assert session.get_modelmeta().custom_metadata_map["nightjar.job"] == job["id"]
outputs = session.run(sys.argv[3:] or ["prediction"], inputs)
for predictions in zip(*outputs, strict=True):
    print(*predictions)
