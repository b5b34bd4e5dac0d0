#!/usr/bin/python3
"""A custom model's ids come through pandas.read_csv. --control reads them as text."""

from rig import CONTROL, COUNTER, end, run_worker, scratch, write

WORKER = """
import nightjar, numpy as np
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    keys = np.array(feed.read().columns, np.uint64).ravel()
    task.push(task.route(0, keys), np.ones(len(keys), int))
    task.commit(feed.end_step())
task.finish()
"""
with scratch():
    import pandas

    import nightjar as library

    # One empty user makes pandas read that column as doubles.
    lines = [
        f"{i % 2},{i % 50 * 97:05d},{2**60 + i % 40 * 977 if i else ''}\n" for i in range(2000)
    ]
    write("rows.csv", "click,zip,user\n" + "".join(lines))
    write("job.toml", COUNTER.replace("size = 64\n", ""))
    result = run_worker(
        WORKER, "--data", "rows.csv", "--format", "csv", "--label", "click", "--out", "m"
    )
    if result.code != 0:
        end(2, f"could not judge: {result.last}")
    model = library.load("m")
    wrong = {}
    for place, name in enumerate(model.columns):
        frame = pandas.read_csv("rows.csv", dtype=str)
        if not CONTROL:
            frame[name] = pandas.read_csv("rows.csv")[name]
        try:
            wrong[name] = int((model.lookup(0, model.encode(frame).columns[place]) == 0).sum())
        except library.Error as error:
            if CONTROL:
                end(2, f"could not judge: {error}")
            wrong[name] = 0
    end(
        int(any(wrong.values())),
        f"of 2000 training rows, these got unknown keys and no error: {wrong}",
    )
