#!/usr/bin/python3
"""A new night that is sorted by its columns may be refused as already trained, since it looks like
one that repeats some rows. The refusal must name --id, which must tell the two apart.
A limit: see docs/reference/limits.md.

--control: the same rows, not sorted, and no night that repeats any."""

import random

import rig
from rig import CONTROL, CannotJudge, main


def draw_night(day):
    draw = random.Random(day)
    pairs = sorted((draw.randrange(10), draw.randrange(20)) for _ in range(20000))
    return [
        (int(draw.random() < 0.01 * (0.4 + 1.2 * (ad % 2))), site, ad, f"r{day}-{row}")
        for row, (site, ad) in enumerate(pairs)
    ]


def train(name, rows, model, *more):
    rows = sorted(rows, key=lambda row: row[1:3])
    if CONTROL:
        random.Random(name).shuffle(rows)
    with open(rig.path(f"{name}.csv"), "w") as file:
        file.write("click,site,ad,request\n")
        file.writelines(f"{click},s{site},a{ad},{request}\n" for click, site, ad, request in rows)
    data = ["--data", f"{name}.csv", "--format", "csv", "--label", "click", "--ignore", "request"]
    return rig.run("train", *data, "--init", model, "--out", model, *more)


def case():
    first, second = draw_night(0), draw_night(1)
    repeating = random.Random(2).sample(first, 1000) + random.Random(3).sample(second, 19000)
    for model, more in ("plain", []), ("ids", ["--id", "request"]):
        job = train("day0", first, model, *more)
        if job.code != 0:
            raise CannotJudge(job.err)
        if not CONTROL and "already holds" not in train("again", repeating, model, *more).err:
            return True, f"a night that repeats 1,000 rows was trained in the series '{model}'"
        job = train("day1", second, model, *more)
        if job.code != 0 and (more or CONTROL or "let --id name" not in job.err):
            return True, f"the new night exited {job.code} in the series '{model}': {job.last}"
    return False, "the repeat was refused, and the new night passed with --id"


main(case)
