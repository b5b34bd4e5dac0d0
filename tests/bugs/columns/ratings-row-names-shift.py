#!/usr/bin/python3
"""Ratings as R's write.table saves them: each row starts with a name that the header lacks."""

import random

from rig import CONTROL, end, train

random.seed(1)
users = [random.gauss(0, 0.6) for _ in range(300)]
items = [random.gauss(0, 0.6) for _ in range(200)]
for path, count in (("train.tsv", 30000), ("test.tsv", 3000)):
    with open(path, "w") as file:
        file.write('"userId"\t"movieId"\t"rating"\n')
        for row in range(count):
            user, item = random.randrange(300), random.randrange(200)
            stars = min(5, max(1, round(3 + users[user] + items[item] + random.gauss(0, 0.3))))
            file.write(("" if CONTROL else f'"{row + 1}"\t') + f"{user + 1}\t{item + 1}\t{stars}\n")
code, report, message = train(
    "--data", "train.tsv", "--eval", "test.tsv", "--format", "ratings", "--out", "m"
)
if code != 0:
    end(0 if code in (2, 3) and not CONTROL else 2, f"exit {code}: {message}")
rmse = report["eval"]["rmse"]
end(
    1 if rmse > 1 else 0,
    f"exit 0, RMSE {rmse:.2f} for ratings from 1 to 5, {report['rows_skipped']} rows skipped",
)
