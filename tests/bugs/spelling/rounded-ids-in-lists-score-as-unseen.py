#!/usr/bin/python3
"""A model learns lists of long ids. A Parquet file has them as doubles, as pandas leaves a list with a null.
They have lost digits, and must be refused. --control stores integers."""

from rig import CONTROL, end, need_pyarrow, run, train

need_pyarrow()
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402

IDS = [1234567890123456789, 2234567890123456789]


def scores(ids):
    pq.write_table(pa.table({"seen": [[one] for one in ids] * 100}), "scored.parquet")
    done = run("predict", "model", "--data", "scored.parquet")
    return done.stdout.split()[:2] if done.returncode == 0 else None


rows = range(3000)
table = {"click": [int(i % 2 or i % 10 == 0) for i in rows], "seen": [[IDS[i % 2]] for i in rows]}
pq.write_table(pa.table(table), "rows.parquet")
code, _, last = train("--data", "rows.parquet", "--label", "click", "--out", "model")
expected = scores(IDS)
if code != 0 or expected is None:
    end(2, f"could not judge: {last}")
got = scores(IDS if CONTROL else list(map(float, IDS)))
end(int(got not in (None, expected)), f"{got or 'refused'} for {expected}")
