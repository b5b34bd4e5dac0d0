#!/usr/bin/python3
"""Later files add `user.country` beside `country`. The new column is never trained."""

import random

from rig import CONTROL, counts, end, key, train, write_rows

random.seed(1)
name = "user_country" if CONTROL else "user.country"


def rows(count):
    for _ in range(count):
        home = random.randrange(10)
        yield int(random.random() < 0.02 + home / 18), f"c{random.randrange(10)}", f"u{home}"


write_rows("logs/0.csv", ["click", "country"], (row[:2] for row in rows(2000)))
for hour in range(1, 5):
    write_rows(f"logs/{hour}.csv", ["click", "country", name], rows(20000))
write_rows("test.csv", ["click", "country", name], rows(20000))
options = ["--data", "logs", "--format", "csv", "--label", "click"]
code, _, message = train(*options, "--model", "count", "--out", "counted")
if code == 2:
    end(0, "refused: " + message)
if code != 0:
    end(2, message)
found = counts("counted")
seen = sum(found[key(name, f"u{home}")] for home in range(10))
code, report, _ = train(*options, "--eval", "test.csv", "--out", "model")
end(
    0 if seen == 80000 else 1,
    f"{seen} of the 80000 values of {name} were trained; lr exits {code} with {report.get('eval')}",
)
