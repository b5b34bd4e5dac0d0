#!/usr/bin/python3
"""A Parquet file names each request by 16 bytes, as Spark stores a digest or a UUID. `predict --with`
must print each id as the file has it. Those that begin with a zero byte were taken for packed lists.

--control: no id begins with a zero byte, or with the byte of a space.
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
ids = [b"%c%b\xff" % (rng.integers(0, 256), rng.bytes(14)) for _ in ads]
ids = [b"x" + own[1:] if rig.CONTROL and own[0] in b" \r\0" else own for own in ids]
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
