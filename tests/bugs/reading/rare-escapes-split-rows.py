#!/usr/bin/python3
"""Spark's and Snowflake's CSV, where the few fields that need escapes lie outside the sample."""

import random

from rig import CONTROL, counts, end, key, train, write_rows

random.seed(1)
ROWS = 1000000
# Each is one value of three lines, as its writer spells it. The second line looks like a row.
ODD = {
    "backslash": '"she said \\"no\\"\nsizes 8,9,10,and so on\nbye"',
    "escaped": "good\\\nsizes 8\\,9\\,10\\,and so on\\\nbye",
}
wrong = []
for quote, review in ODD.items():
    write_rows(
        f"{quote}.csv",
        ["user", "item", "rating", "review"],
        (
            [
                random.randrange(999),
                random.randrange(99),
                random.randint(1, 5),
                review if row % 62500 == 15000 else "fine",
            ]
            for row in range(ROWS)
        ),
    )
    code, report, message = train(
        "--data",
        f"{quote}.csv",
        "--format",
        "ratings",
        "--model",
        "count",
        "--out",
        quote,
        *(["--quote", quote] if CONTROL else []),
    )
    if code != 0 and "--quote" not in message:
        end(2, message)
    if code == 0 and (report["rows"], report["rows_skipped"]) != (ROWS, 0):
        wrong.append(
            f"{quote}: exit 0, {report['rows']} rows of {ROWS} trained, "
            f"{counts(quote)[key('user', 'sizes 8')]} by the user 'sizes 8', "
            f"{report['rows_skipped']} lines called damaged"
        )
end(1 if wrong else 0, "; ".join(wrong) or "every row was trained once, or --quote was asked for")
