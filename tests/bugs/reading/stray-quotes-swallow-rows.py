#!/usr/bin/python3
"""An unquoted log of searches, whose labels have two words. A few queries hold a lone quote."""

import random

from rig import CONTROL, end, train

random.seed(1)
ROWS = 100000


def query(row):
    return {3000: '"best tv', 9000: 'screen 55"'}.get(row % 10000, f"q{random.randrange(99)}")


wrong = []
cases = [("ad click", "page view", "\n"), ("click", "view", "\n\n")]  # Or blank lines between rows.
for number, (yes, no, ending) in enumerate([("click", "view", "\n")] if CONTROL else cases):
    with open(f"log{number}.tsv", "w") as file:
        file.write("event\tquery\tsite" + ending)
        for row in range(ROWS):
            event = yes if random.random() < 0.2 else no
            file.write(f"{event}\t{query(row)}\ts{random.randrange(9)}{ending}")
    code, report, message = train(
        "--data",
        f"log{number}.tsv",
        "--format",
        "csv",
        "--label",
        "event",
        "--positive",
        yes,
        "--out",
        f"m{number}",
    )
    if code == 0 and report["rows"] + report["rows_skipped"] != ROWS:
        wrong.append(
            f"labels {yes!r}, line ends {end!r}: exit 0, {report['rows']} of {ROWS} rows "
            f"trained, {report['rows_skipped']} skipped"
        )
    elif code != 0 and "--quote" not in message:
        end(2, message)
end(1 if wrong else 0, "; ".join(wrong) or "refused with --quote named, or every row counted")
