#!/usr/bin/python3
"""A Snowflake export in which one field of 0.9 MB has 100,000 short lines."""

import json
import random
import subprocess
import time

from rig import CONTROL, NIGHTJAR, end, write_rows

random.seed(1)
ROWS, LIMIT = 400000, 100
note = ("  " if CONTROL else "\\\n").join(f"{i:07}" for i in range(100000))
write_rows(
    "export.csv",
    ["click", "site", "note"],
    (
        [
            int(random.random() < 0.2),
            f"site{random.randrange(50)}",
            note if row == ROWS // 2 else "n\\,a",
        ]
        for row in range(ROWS)
    ),
)
began = time.time()
job = subprocess.Popen(
    [
        NIGHTJAR,
        "train",
        "--data",
        "export.csv",
        "--format",
        "csv",
        "--label",
        "click",
        "--quote",
        "escaped",
        "--model",
        "count",
        "--out",
        "m",
        "--json",
    ],
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
    text=True,
)
try:
    out, messages = job.communicate(timeout=LIMIT)
except subprocess.TimeoutExpired:
    job.kill()
    end(
        1,
        f"a file of 6.6 MB is not trained after {LIMIT} s; "
        f"messages so far: {job.communicate()[1].strip()[-200:]!r}",
    )
took = time.time() - began
if job.returncode != 0:
    end(0 if job.returncode == 2 and took < 30 else 2, messages.strip().splitlines()[-1])
rows = json.loads(out)["rows_trained"]
end(0 if took < 30 and rows == ROWS else 1, f"{rows} of {ROWS} rows trained in {took:.1f} s")
