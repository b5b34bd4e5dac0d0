#!/usr/bin/python3
"""One row of 10,000 has an unusual spelling, such as 1,000 in a column of the positions 1 to 5. The column's usual
values must still score, when typed, as their texts do. --control has no such row."""

import datetime
import random

from rig import CONTROL, end, must, scratch, write

DATES = [f"{1950 + year}-03-01" for year in range(40)]
# The column's texts, the stray one, and the first text as a request has it.
CASES = {
    "position": (list("12345"), '"1,000"', 1),
    "consent": (["true", "false", "unknown"], "True", True),
    "midnight": ([date + " 00:00:00" for date in DATES], DATES[0], datetime.date(1950, 3, 1)),
    "born": (DATES, "1950-03-01 00:00:00", datetime.date(1950, 3, 1)),
}

with scratch():
    import nightjar as library

    wrong = []
    for column, (texts, stray, typed) in CASES.items():
        draw, lines = random.Random(1), [f"click,{column}\n"]
        for row in range(10000):
            place = draw.randrange(len(texts))
            text = stray if row == 5000 and not CONTROL else texts[place]
            lines.append(f"{int(draw.random() < 0.1 + place / len(texts) / 4)},{text}\n")
        write(f"{column}.csv", "".join(lines))
        options = ["--format", "csv", "--label", "click", "--categorical", column]
        must("train", *options, "--data", f"{column}.csv", "--out", column)
        model = library.load(column)
        try:
            if model.predict({column: [typed]})[0] != model.predict({column: [texts[0]]})[0]:
                wrong.append(f"{column}: {typed} scores otherwise than its text")
        except library.Error as error:
            wrong.append(str(error))
    end(int(bool(wrong)), "\n".join(wrong) or "all scored")
