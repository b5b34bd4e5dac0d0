#!/usr/bin/python3
"""A matrix cannot start from vectors whose keys are decimal(20, 0).

`export` writes keys as uint64. Spark has no such type, and reads it as a decimal without a
fraction. So a table that has passed through a warehouse is refused under `from`, with a message that
asks for the integers that it has. Training reads the same type as integers.

Kind: needless failure
Promise: docs/reference/export.md, "`key`, of integers"
Cause: the reader of `from` (src/registry/model_io/vector_file.cc) takes only integer types as keys.
--control: the keys are uint64.
"""

import decimal

import rig

rig.need_pyarrow()

import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402

KEYS = [5, 2**63 + 9, 2**64 - 3]


def case():
    if rig.CONTROL:
        keys = pyarrow.array(KEYS, pyarrow.uint64())
    else:
        keys = pyarrow.array(map(decimal.Decimal, KEYS), pyarrow.decimal128(20, 0))
    rows = [[n + 1.0] * 2 for n in range(len(KEYS))]
    values = pyarrow.array(rows, pyarrow.list_(pyarrow.float32()))
    pyarrow.parquet.write_table(pyarrow.table(dict(key=keys, values=values)), "vectors.parquet")
    matrix = 'name = "e"\nwidth = 2\nrule = "adagrad"\nfrom = "vectors.parquet"\n'
    rig.write("job.toml", "[[matrix]]\n" + matrix)
    job = rig.run_worker("import nightjar\nnightjar.join().finish()", "--out=m", "--workers=1")
    if job.code != 0:
        return True, f"exit {job.code}: {job.last}"
    for wrong in "1.5", 2**64:
        keys = pyarrow.array(map(decimal.Decimal, [5, wrong, 6]), pyarrow.decimal128(30, 1))
        pyarrow.parquet.write_table(pyarrow.table(dict(key=keys, values=values)), "vectors.parquet")
        job = rig.run_worker("import nightjar\nnightjar.join().finish()", "--out=n", "--workers=1")
        if job.code != 2 or "row 2: its key" not in job.last:
            return True, f"for the key {wrong}, exit {job.code}: {job.last}"
    stored = rig.dump("m")
    expected = {(0, key): row for key, row in zip(KEYS, rows, strict=True)}
    return stored != expected, f"{len(stored)} rows"


rig.main(case)
