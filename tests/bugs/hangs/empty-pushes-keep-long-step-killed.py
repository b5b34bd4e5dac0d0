#!/usr/bin/python3
"""One batch takes a custom worker 9 s. As the manual suggests, a task that lags commits empty steps up to
pace.mean_steps, and here three at the least. Every step pushes the gradient of a dense layer, which is zero in an empty one. The long
batch must get through. --control ticks in empty steps instead."""

import os

from rig import CONTROL, allow_commands, end, numbered_rows, run_worker, scratch, write

allow_commands(120)

WORKER = """
import nightjar, numpy as np, time
task = nightjar.join()
feed = nightjar.Feed(task)
layer, first = task.route(0, np.arange(4)), task.step
while feed.begin_step(100):
    task.pull([layer]).wait()
    lags = task.step < max(task.pace.mean_steps, first + 3) and not feed.redoing
    ids = np.zeros(0) if lags else feed.read().values
    if 5000 in ids:
        open("tries", "a").write(".")
        time.sleep(9)
    if len(ids) == 0 and CONTROL:
        task.tick(0)
    else:
        task.push(layer, np.full(4, float(len(ids))))
    task.commit(feed.end_step())
    time.sleep(0.02)
task.finish()
"""
with scratch():
    write("job.toml", '[[matrix]]\nname = "layer"\nsize = 4\n')
    numbered_rows("rows.svm", 60000)
    options = "--data rows.svm --format libsvm --workers 2 --staleness 4 --out model".split()
    limit = int(os.environ.get("WATCH_SECONDS", "55"))
    result = run_worker(f"CONTROL = {CONTROL}\n{WORKER}", *options, seconds=limit)
    tries = os.path.getsize("tries") if os.path.exists("tries") else 0
    if result.code != 0 and tries < 5:
        end(2, f"could not judge: exit {result.code} after {tries} tries: {result.last}")
    end(
        int(result.code != 0),
        f"the long batch was begun {tries} times; exit {result.code} after {result.seconds:.0f} s",
    )
