#!/usr/bin/python3
"""A file of book_id,user_id,rating is cut into parts, as by `split -l`. Only the first has the header."""

import random

from rig import CONTROL, end, run, train, write_rows

random.seed(1)
HEADER = ["book_id", "user_id", "rating"]
books = [random.gauss(0, 0.6) for _ in range(300)]
users = [random.gauss(0, 0.6) for _ in range(300)]


def rows(count):
    for _ in range(count):
        book, user = random.randrange(300), random.randrange(300)
        yield (
            book,
            user,
            min(5, max(1, round(3 + books[book] + users[user] + random.gauss(0, 0.3)))),
        )


for part in range(6):
    write_rows(f"parts/{part}.csv", HEADER if part == 0 or CONTROL else None, rows(10000))
write_rows("test.csv", HEADER, rows(6000))
code, _, message = train(
    "--data",
    "parts",
    "--format",
    "ratings",
    "--out",
    "m",
    "--features",
    "user_id,book_id",
    "--label",
    "rating",
)
if code != 0:
    end(0 if code == 2 and not CONTROL else 2, message)
scores = map(float, run("predict", "m", "--data", "test.csv").stdout.split())
stars = [int(line.split(",")[2]) for line in open("test.csv").readlines()[1:]]
rmse = (
    sum((score - star) ** 2 for score, star in zip(scores, stars, strict=False)) / len(stars)
) ** 0.5
end(1 if rmse > 0.7 else 0, f"exit 0, and the published model's RMSE is {rmse:.2f}")
