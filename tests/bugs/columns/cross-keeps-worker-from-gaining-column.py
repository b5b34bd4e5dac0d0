#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A custom worker's series with a --cross is refused once its logs gain a column.

The second night has all columns of the first, and one more. Columns are to keep their places, and new
ones to come last. But crosses follow all plain columns, so a new column would move them.

--control: the series has no cross.
"""

import numpy as np
import rig

rig.begin(100)
WORKER = """
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(task.job.step_rows):
    features = feed.read().columns[0]
    task.push(task.route(0, features), np.ones(len(features), int))
    task.commit(feed.end_step())
task.finish()
"""
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n[[matrix]]\nname = "n"\nrule = "count"\n')
rng = np.random.default_rng(0)
for night, names in enumerate([["site", "ad"], ["site", "ad", "device"]]):
    columns = {name: rig.named(name, rng.integers(0, 50, 5000)) for name in names}
    rig.write_csv(f"{night}.csv", columns | {"click": rng.integers(0, 2, 5000)})
    options = f"--data {night}.csv --init m --out m --workers 1".split()
    done = rig.run_worker(WORKER, *options, *["--cross", "site:ad"] * (not rig.CONTROL))
    if done.code != 0 and "lose its place" not in done.err:
        rig.give_up(rig.said(done))
rig.conclude(done.code != 0, f"the second night exited {done.code}: {done.last}")
