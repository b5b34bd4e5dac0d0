#!/usr/bin/python3
"""A custom model's night 2 has no zip code with a leading zero. --control keeps one in it."""

from rig import CONTROL, COUNTER, end, run_worker, scratch, write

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
with scratch():
    import nightjar as library

    write("job.toml", COUNTER.replace("size = 64\n", ""))

    def night(name, zips):
        write(name, "click,zip\n" + "".join(f"{i % 2},{zips[i % 3]}\n" for i in range(3000)))
        data = ["--data", name, "--format", "csv", "--label", "click"]
        result = run_worker(WORKER, *data, "--init", "m", "--out", "m")
        if result.code != 0:
            end(2, f"could not judge: {result.last}")
        model = library.load("m")
        try:
            keys = [model.encode({"zip": [each]}).columns[0] for each in ("02134", 2134)]
        except library.Error as error:
            end(0, f"refused: {error}")
        return [int(model.lookup(0, key).item()) for key in keys]

    first = night("1.csv", ["02134", "10001", "94103"])
    second = night("2.csv", ["00501" if CONTROL else "60601", "10001", "94103"])
    end(
        int(second[0] != second[1]),
        f"the counts of '02134' and 2134 are {first} after night 1, and {second} after night 2",
    )
