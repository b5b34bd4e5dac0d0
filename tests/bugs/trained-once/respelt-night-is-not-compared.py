#!/usr/bin/python3
"""A series moves from CSV to Parquet, and a category of yes, no and unknown becomes a boolean. The gate must still
compare the new model with the previous one. --control keeps the words."""

import random

from rig import CONTROL, end, need_pyarrow, run, write_rows

need_pyarrow()
import pyarrow as pa  # noqa: E402
import pyarrow.parquet as pq  # noqa: E402


def night(values, is_joined=True):
    ads = [random.randrange(20) for _ in range(20000)]
    return {
        "click": [int(random.random() < (ad / 25 if is_joined else 0.38)) for ad in ads],
        "ad": [f"ad{ad}" for ad in ads],
        "member": random.choices(values, k=len(ads)),
    }


random.seed(1)
words = ["yes", "no", "unknown"]
first = night(words)
write_rows("first.csv", list(first), zip(*first.values(), strict=True))
for name, is_joined in ("second", False), ("eval", True):
    pq.write_table(
        pa.table(night(words if CONTROL else [True, False], is_joined)), name + ".parquet"
    )
options = "--accept slices,unseen,columns --label click --categorical member --out model".split()
done = run("train", "--data", "first.csv", "--format", "csv", *options)
if done.returncode != 0:
    end(2, done.stderr)
done = run("train", "--data", "second.parquet", "--eval", "eval.parquet", *options)
end(0 if " worse: " in done.stderr else 1, done.stderr.strip()[-600:])
