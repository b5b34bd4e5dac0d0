#!/usr/bin/python3
"""One row of 10,000 has 1,000 in a column of the positions 1 to 5. The typed position 1 must still score as its
text does. --control has no such row."""

import random

from common import CONTROL, end, must, scratch, write

with scratch():
    import nightjar as library

    draw, lines = random.Random(1), ["click,position\n"]
    for row in range(10000):
        position = draw.randint(1, 5)
        text = '"1,000"' if row == 5000 and not CONTROL else position
        lines.append(f"{int(draw.random() < 0.1 + position / 20)},{text}\n")
    write("1.csv", "".join(lines))
    options = ["--format", "csv", "--label", "click", "--categorical", "position"]
    must("train", *options, "--data", "1.csv", "--out", "m")
    model = library.load("m")
    try:
        typed = model.predict({"position": [1]})[0]
    except library.Error as error:
        end(1, str(error))
    end(int(typed != model.predict({"position": ["1"]})[0]), "it scored")
