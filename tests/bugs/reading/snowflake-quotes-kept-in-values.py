#!/usr/bin/python3
"""A Snowflake export with strings in quotes, in which every row has some NULL."""

import random

from rig import CONTROL, counts, end, key, run, train, write_rows

random.seed(1)
NULL = "" if CONTROL else "\\\\N"


def rows(count, quote, null):
    for _ in range(count):  # An ad is shown on a site or in an app, so one of the two is NULL.
        place, on_site = random.randrange(20), random.random() < 0.5
        name = f"{quote}p{place}{quote}"
        yield [int(random.random() < 0.02 + place / 30)] + (
            [name, null] if on_site else [null, name]
        )


write_rows("export.csv", ['"CLICK"', '"SITE"', '"APP"'], rows(40000, '"', NULL))
write_rows("held-out.csv", ['"CLICK"', '"SITE"', '"APP"'], rows(10000, '"', NULL))
write_rows("requests.csv", ["CLICK", "SITE", "APP"], rows(10000, "", ""))
options = ["--data", "export.csv", "--format", "csv", "--label", "click"]
code, _, message = train(*options, "--model", "count", "--out", "counted")
if code != 0:
    end(0 if code == 2 and "--quote" in message and not CONTROL else 2, message)
found = counts("counted")
seen = sum(found[key(column, f"p{place}")] for column in ("SITE", "APP") for place in range(20))
code, report, message = train(*options, "--eval", "held-out.csv", "--out", "m")
if code != 0:
    end(2, message)
served = run("eval", "m", "--data", "requests.csv")
end(
    0 if seen == 40000 else 1,
    f"{seen} of 40000 values were read as themselves; published with a held-out AUC of "
    f"{report['eval']['auc']:.2f}; on bare values: {(served.stdout or served.stderr).strip()}",
)
