#!/usr/bin/python3
"""Two exports are joined with cat, and the second has its columns in another order."""

import random

from rig import CONTROL, counts, end, key, run, train, write_rows

random.seed(1)


def draw(*limits):
    return [[random.randrange(limit) for limit in limits] for _ in range(5000)]


def ads(order):
    return ([click] + [f"site{site}", f"ad{ad}"][::order] for click, site, ad in draw(2, 9, 9))


wrong = []
# The names are those that count as the same everywhere else.
for number, later in enumerate(["CLICK,AD,SITE", "logs.click,logs.ad,logs.site"]):
    path = f"joined{number}.csv"
    write_rows(path, ["click", "site", "ad"], ads(1))
    write_rows(path, ["click,ad,site" if CONTROL else later], ads(-1), "a")
    code, _, message = train(
        "--data",
        path,
        "--format",
        "csv",
        "--label",
        "click",
        "--model",
        "count",
        "--out",
        f"m{number}",
    )
    if code == 0:
        found = counts(f"m{number}")
        swapped = sum(found[key("site", f"ad{ad}")] for ad in range(9))
        if swapped:
            wrong.append(f"{later}: exit 0, {swapped} ads trained as sites")
    elif path not in message:
        end(2, message)
# The very same names, with the rating moved behind another column.
write_rows(
    "stars.csv",
    ["userId", "movieId", "rating", "liked"],
    ([u, m, 4 + r, liked] for u, m, r, liked in draw(99, 99, 2, 2)),
)
write_rows(
    "stars.csv",
    ["movieId,userId,rating,liked" if CONTROL else "userId,movieId,liked,rating"],
    ([u, m, liked, 4 + r] for u, m, r, liked in draw(99, 99, 2, 2)),
    "a",
)
code, report, message = train("--data", "stars.csv", "--format", "ratings", "--out", "mf")
if code == 0:
    write_rows("ask.csv", ["userId", "movieId"], ([i, i] for i in range(99)))
    scores = [float(line) for line in run("predict", "mf", "--data", "ask.csv").stdout.split()]
    if max(scores) < 3.5 or min(scores) < 3:
        wrong.append(f"ratings: exit 0, mean score {sum(scores) / 99:.2f} for ratings of 4 and 5")
end(1 if wrong else 0, "; ".join(wrong) or "all three were refused or read by name")
