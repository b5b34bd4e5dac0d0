#!/usr/bin/python3
"""Valid text with the separator `::`, whose quoted fields hold newlines."""

import random

from rig import CONTROL, counts, end, key, train

random.seed(1)
ROWS, mark = 400000, ";" if CONTROL else "::"
with open("log.dat", "w") as file:
    file.write(mark.join(["click", "note", "site"]) + "\n")
    for _ in range(ROWS):
        inner = mark.join(["1", "pasted", "inner"])
        note = f'"{"x" * random.randrange(1, 20)}\n{inner}\nend"'
        file.write(mark.join([str(random.randrange(2)), note, "outer"]) + "\n")
code, report, message = train(
    "--data",
    "log.dat",
    "--format",
    "csv",
    "--label",
    "click",
    "--quote",
    "double",
    "--features",
    "site",
    "--model",
    "count",
    "--out",
    "m",
    "--workers",
    2,
)
if code != 0:
    end(2, message)
found = counts("m")
outer, inner = found[key("site", "outer")], found[key("site", "inner")]
end(
    0 if (outer, inner, report["rows_skipped"]) == (ROWS, 0, 0) else 1,
    f"{outer} of {ROWS} rows trained, {report['rows_skipped']} lines called damaged, "
    f"and {inner} inner lines of a field trained as rows",
)
