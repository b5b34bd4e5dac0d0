"""`plain_predict.py MODEL < FILE` scores Criteo-layout rows by docs/reference/model-format.md."""

import bisect
import json
import math
import struct
import sys
from itertools import accumulate
from pathlib import Path


def mix(x):
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        x = (x ^ x >> shift) * factor % 2**64
    return x ^ x >> 31


def text(seed, data):
    seed = mix(seed ^ int.from_bytes(data[:8], "little"))
    return text(seed, data[8:]) if data[8:] else seed


def feature(name, cuts, field):
    if name[0] == "C" or not field:
        return text(text(0, name.encode()), field)
    top = int.from_bytes(struct.pack("<d", float(field) + 0.0), "little") >> 51
    bucket = top if 2 <= abs(float(field)) < 4 else top | 1
    return mix(text(0, name.encode()) ^ (bucket | bisect.bisect(cuts, float(field)) << 13))


model, stored = json.loads(Path(sys.argv[1], "report.json").read_text())["model"], {}
layers = [*reversed(model.get("bases", [])), model]
for part in (part for layer in layers for part in layer["parts"]):
    data, at = Path(sys.argv[1], part["name"] + ".weights").read_bytes(), 16
    older = stored.get(part["shard"], {})
    own = stored[part["shard"]] = {m: older.get(m, {}) for m in part.get("delta_matrices", [])}
    while at < len(data):
        matrix, removes, gaps, count, size, length, first = struct.unpack_from("<HBBIIIQ", data, at)
        rows = struct.unpack_from(f"<{size}B" if gaps else f"<{count}Q", data, at + 24)
        ends = zip(rows, accumulate(gap + (gap < 255) for gap in rows), strict=True)
        rows = [first + end - 1 for gap, end in ends if gap < 255] if gaps else rows
        at += 24 + (size + 7) // 8 * 8
        values = [0] * count if removes else struct.unpack_from(f"<{count}f", data, at)
        own.setdefault(matrix, {}).update(zip(rows, values, strict=True))
        at += (length + 7) // 8 * 8
weights = {
    (matrix, row * len(model["parts"]) + shard): value
    for shard in range(len(model["parts"]))
    for matrix, rows in stored[shard].items()
    for row, value in rows.items()
}

averages = model["job"].get("averages", {}).get("columns")
overlaps = model["job"].get("averages", {}).get("overlaps", [])
for line in sys.stdin.buffer:
    fields, margin = line.rstrip(b"\r\n").split(b"\t")[1:], weights.get((0, 0), 0)
    averaged = set()
    for matrix, spec in enumerate(model["job"]["matrices"]):
        for column in spec["columns"]:
            cuts = model["job"]["input"]["encodings"][column]["cuts"]
            hashed = feature(model["job"]["input"]["columns"][column], cuts, fields[column])
            weight = weights.get((matrix, 1 + (hashed * (int(spec["rows"]) - 1) >> 64)), 0)
            average = averages[column] if averages else {}
            zeros = average.get("zeros")
            for_new = average.get("for_new") or (zeros and str(hashed) not in zeros)
            unseen = (for_new and not weight) or (average.get("for_empty") and not fields[column])
            margin += average.get("weight", weight) if unseen else weight
            averaged |= {column} if unseen and "weight" in average else set()
    margin -= sum(
        each["weight"] for each in overlaps if {each["first"], each["second"]} <= averaged
    )
    print(1 / (1 + math.exp(-margin)))
