#!/usr/bin/python3
"""A database's table of ratings, with its key: rating_id,user_id,movie_id,rating."""

import random

from rig import CONTROL, end, train, write_rows

random.seed(1)
results = []
for count in (900, 20000):
    write_rows(
        f"{count}.csv",
        ["id" if CONTROL else "rating_id", "user_id", "movie_id", "rating"],
        (
            [row + 1, random.randrange(30), random.randrange(30), random.randint(1, 5)]
            for row in range(count)
        ),
    )
    code, report, _ = train("--data", f"{count}.csv", "--format", "ratings", "--out", f"m{count}")
    results.append((count, code, report["model"]["job"]["input"]["label"] if code == 0 else None))
end(
    0 if all(result[1:] == (0, "rating") for result in results) else 1,
    "; ".join("%d rows: exit %d, label %s" % result for result in results),  # noqa: UP031
)
