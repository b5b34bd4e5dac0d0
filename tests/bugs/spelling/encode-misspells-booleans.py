#!/usr/bin/python3
"""Model.encode of a Parquet file's own booleans. --control stores the column as 0 and 1."""

import os
import subprocess

from rig import CONTROL, COUNTER, PYARROW_PYTHON, end, run_worker, scratch, write

WORKER = """
import nightjar, numpy as np
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    rows = feed.read()
    keys = rows.columns[0] if len(rows) else np.zeros(0, np.uint64)
    task.push(task.route(0, keys), np.ones(len(keys), int))
    task.commit(feed.end_step())
task.finish()
"""
if not os.path.exists(PYARROW_PYTHON):
    end(2, "could not judge: no pyarrow")
with scratch():
    import nightjar as library

    values = [1, 0] if CONTROL else [True, False]
    subprocess.run(
        [
            PYARROW_PYTHON,
            "-c",
            "import pyarrow as a, pyarrow.parquet as p; p.write_table(a.table("
            f"dict(mobile={values} * 1000, click=[0, 0, 0, 1] * 500)), 'rows.parquet')",
        ],
        check=True,
    )
    write("job.toml", COUNTER.replace("size = 64\n", ""))
    result = run_worker(WORKER, "--data", "rows.parquet", "--label", "click", "--out", "m")
    if result.code != 0:
        end(2, f"could not judge: {result.last}")
    model = library.load("m")
    counts = model.lookup(0, model.encode({"mobile": values}).columns[0]).ravel().tolist()
    end(
        int(counts != [1000, 1000]),
        f"the worker counted each of {values} 1000 times; encode's keys hold {counts}",
    )
