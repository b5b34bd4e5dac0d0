#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""`predict --with` prints another id than the file has, if a binary id begins with a zero byte.

Kind: WRONG ANSWER.

A Parquet file names each request by 16 bytes, as Spark stores a digest or a UUID. One in 256 of
those begins with a zero byte. `nightjar predict --with request` exits 0, but prints those ids without
their first five bytes, so their scores cannot be joined back. If the ids are counters in big-endian
bytes, all are printed as empty, and `eval --group request` finds no group.

Promise: docs/reference/serving.md says that --with prints the columns' values as the files have them.

Cause: IsPackedList() in src/data/input/encode/typed_values.h takes any text that begins with NUL for
a packed list. The case TEXT of ColumnEncoder::Encode() then calls ShowValue() on it, since
OrderedScan::Plan() gives every kept column a list's separator.

Cure: unpack a kept text only if the file's column is a list.

--control: no id begins with a zero byte.
"""

import rig

rig.need_pyarrow()
import re  # noqa: E402
import subprocess  # noqa: E402

import numpy as np  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

rig.begin(100)
rng = np.random.default_rng(0)
ads = rng.integers(0, 200, 20_000)
ids = [b"%c%b." % (rng.integers(0, 256), rng.bytes(14)) for _ in ads]
# Padding around a value is no part of it.
ids = [b"x" + own[1:] if own[0] in b" \r" or (rig.CONTROL and own[0] == 0) else own for own in ids]
clicks = rig.clicks(rng, rng.normal(0, 0.7, 200)[ads] - 2)
table = pa.table(
    {"request": pa.array(ids, pa.binary(16)), "ad": rig.named("a", ads), "click": clicks}
)
pq.write_table(table, "logs.parquet")
rig.must("train", *"--data logs.parquet --label click --ignore request --out m".split())
done = subprocess.run(
    [rig.NIGHTJAR, *"predict m --data logs.parquet --with request".split()], capture_output=True
)
if done.returncode != 0:
    rig.conclude(False, "the column was refused")
PLAIN = {b"t": b"\t", b"n": b"\n", b"r": b"\r", b"\\": b"\\"}
lines = done.stdout.split(b"\n")[:-1]
printed = [
    re.sub(rb"\\([tnr\\])", lambda found: PLAIN[found[1]], line.split(b"\t")[0]) for line in lines
]
wrong = [
    (own, got)
    for own, got in zip(ids, printed, strict=True)
    if got not in (own, own.hex().encode())
]
example = f", such as {wrong[0][0].hex()} as {wrong[0][1].hex()}" if wrong else ""
rig.conclude(wrong, f"{len(wrong)} of {len(ids)} ids are printed wrongly{example}")
