#!/usr/bin/python3
"""Typed values for categories that were learnt in each of their usual spellings.

--control gives the training file's own texts."""

import datetime
import uuid

from rig import CONTROL, COUNTER, end, must, run_worker, scratch, write

WORKER = """
import nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    feed.read()
    task.tick(0)
    task.commit(feed.end_step())
task.finish()
"""
with scratch():
    import numpy as np

    import nightjar as library

    ids = [uuid.UUID(int=(2**127 // 7 + i)) for i in range(2)]
    days = [datetime.date(1950, 1, day) for day in (1, 2)]
    midnights = [datetime.datetime(1950, 1, day) for day in (1, 2)]
    dates, times = list(map(str, days)), list(map(str, midnights))
    # The file's two texts, what Python gives for them, and whether a refusal is right too.
    cases = {
        "lower": (["false", "true"], [False, True], False),
        "upper": (["FALSE", "TRUE"], [False, True], False),
        "words": (["off", "on"], [False, True], True),
        "date": (dates, midnights, False),
        "time": (times, days, False),
        "slashes": (["1/1/1950", "1/2/1950"], days, True),
        "zip": (["00097", "10001"], [97, 10001], False),
        "uuid": (list(map(str, ids)), [each.bytes for each in ids], False),
        "widened": (["0.1", "0.7"], np.float32([0.1, 0.7]).tolist(), False),
        "padded": (["7.10", "7.20"], [7.1, 7.2], True),
    }
    texts = {name: case[0] for name, case in cases.items()}
    lines = (f"{i % 2}," + ",".join(pair[i % 2] for pair in texts.values()) for i in range(2000))
    write("rows.csv", "\n".join([",".join(["click", *cases]), *lines, ""]))
    data = ["--data", "rows.csv", "--format", "csv", "--label", "click"]
    write("job.toml", COUNTER)
    result = run_worker(WORKER, *data, "--out", "custom")
    if result.code != 0:
        end(2, f"could not judge: {result.last}")
    must("train", *data, "--categorical", ",".join(cases), "--out", "lr")
    wrong = []
    for kind in "custom", "lr":
        model = library.load(kind)
        wanted = np.array(model.encode(texts).columns)
        for name, (own, typed, may_refuse) in cases.items():
            try:
                got = model.encode(texts | {name: own if CONTROL else typed})
                right = np.array_equal(got.columns, wanted)
            except library.Error as error:
                right = may_refuse and not CONTROL and name in str(error)
            if not right:
                wrong.append(f"{kind} {name}")
    end(int(bool(wrong)), f"other keys than the file's, or a needless refusal: {wrong}")
