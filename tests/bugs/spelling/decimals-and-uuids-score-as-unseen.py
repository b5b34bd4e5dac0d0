#!/usr/bin/python3
"""A model learns postcodes among words, prices with $, and UUIDs in upper case from CSV. Parquet's DECIMAL and
UUID values for them must score as that text, or be refused. --control stores the text."""

import decimal
import uuid

from rig import CONTROL, end, need_pyarrow, run, train, write_rows

need_pyarrow()
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

IDS = [uuid.UUID(int=0xABCDEF * 2**100 * number) for number in (3, 5)]
CASES = {
    "zip": (["00097", "00501", "unknown"], [decimal.Decimal(97), decimal.Decimal(501)]),
    "price": (["$5.50", "$9.99"], [decimal.Decimal("5.50"), decimal.Decimal("9.99")]),
    "device": ([str(one).upper() for one in IDS], IDS),
}


def scores(values):
    if isinstance(values[0], uuid.UUID):
        values = pa.array([one.bytes for one in values], pa.uuid())
    pq.write_table(pa.table({"value": values}), "scored.parquet")
    done = run("predict", name, "--data", "scored.parquet")
    return done.stdout.split()[:2] if done.returncode == 0 else None


wrong = []
for name, (texts, typed) in CASES.items():
    rows = [(int(i % 2 or i % 10 == 0), texts[i % 2 if i % 7 else -1]) for i in range(3000)]
    write_rows("rows.csv", ["click", "value"], rows)
    options = ["--format", "csv", "--label", "click", "--categorical", "value"]
    code, _, last = train("--data", "rows.csv", *options, "--out", name)
    expected = scores(texts[:2] * 100)
    if code != 0 or expected is None:
        end(2, f"could not judge: {last}")
    got = scores((texts[:2] if CONTROL else typed) * 100)
    if got not in (None, expected):
        wrong.append(f"{name}: {got} for {expected}")
end(1 if wrong else 0, "; ".join(wrong) or "all were scored as their text, or refused")
