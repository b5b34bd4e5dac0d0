#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Under `--columns click,query,page,user`, a file without a header begins with the row `click,page,query,u0`, whose
values do not come back soon. It is taken for a header: it is not trained, and `predict` gives one score too few.
It must be read as a row, or refused.

--control: the first row's query and page are other words."""

import random

from rig import CONTROL, end, run, train, write_rows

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
options = "--format csv --label click --positive click --columns click,query,page,user".split()
code, report, message = train("--data", "log.csv", *options, "--out", "model")
if code != 0:
    end(0 if code == 2 and "header" in message and not CONTROL else 2, message)
scores = len(run("predict", "model", "--data", "log.csv").stdout.split())
trained = report["rows_trained"]
end(0 if trained == scores == 5000 else 1, f"5000 rows: {trained} trained, {scores} scores")
