#!/usr/bin/python3
"""A category of times, written with six decimals as Python and Arrow do, is scored from datetimes.

They must get the file's scores, or be refused. --control gives the file's texts.
"""

import datetime

from rig import CONTROL, end, must, scratch, write

with scratch():
    import nightjar as library

    times = [datetime.datetime(2020, 1, day, 3, 4, 5, 120000) for day in (1, 2)]
    texts = list(map(str, times))
    write("rows.csv", "click,slot\n" + "".join(f"{i % 2},{texts[i % 2]}\n" for i in range(2000)))
    options = ["--format", "csv", "--label", "click", "--categorical", "slot"]
    must("train", *options, "--data", "rows.csv", "--out", "m")
    model = library.load("m")
    wanted = model.predict({"slot": texts})
    try:
        got = model.predict({"slot": texts if CONTROL else times})
    except library.Error as error:
        end(int(CONTROL), f"refused: {error}")
    end(int(abs(got - wanted).max() > 1e-5), f"scores {got}, and the file's are {wanted}")
