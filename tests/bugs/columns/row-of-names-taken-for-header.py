#!/usr/bin/python3
"""Under `--columns click,query,page,user`, a file without a header begins with the row `click,page,query,u0`, whose
values do not come back soon. It could be a header, so `train` and `predict` must refuse it, and read it as a
row under `--header no`.

--control: the first row's query and page are other words."""

import json
import random

from rig import CONTROL, end, run, write_rows

random.seed(1)
rows = [
    [
        "click" if random.random() < 0.1 else "view",
        f"word{random.randrange(300)}",
        f"page{random.randrange(300)}",
        f"u{random.randrange(1, 3000)}",
    ]
    for _ in range(5000)
]
rows[0] = ["click", *(["shoes", "home"] if CONTROL else ["page", "query"]), "u0"]
write_rows("log.csv", None, rows)
train_options = "--format csv --label click --positive click --out model".split()
reading = "--data log.csv --columns click,query,page,user".split()
for command in ["train", *train_options], ["predict", "model"]:
    done = run(*command, *reading)
    if not CONTROL:
        if done.returncode != 2 or "--header" not in done.stderr:
            end(1, f"{command[0]} did not ask for --header: exit {done.returncode}")
        done = run(*command, *reading, "--header", "no")
    if done.returncode != 0:
        end(2, done.stderr)
with open("model/report.json") as file:
    trained, scores = json.load(file)["rows_trained"], len(done.stdout.split())
end(0 if trained == scores == 5000 else 1, f"5000 rows: {trained} trained, {scores} scores")
