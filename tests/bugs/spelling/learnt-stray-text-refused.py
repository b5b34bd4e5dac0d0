#!/usr/bin/python3
"""One client writes True, in 4% of the rows that are true; the others write true. The model learns both. A call with
that very text must be scored. --control has it in 10%."""

import random

from rig import CONTROL, end, must, scratch, write

with scratch():
    import nightjar as library

    draw, lines = random.Random(1), ["click,consent\n"]
    for _ in range(20000):
        text = draw.choice(["true", "false", "unknown"])
        if text == "true" and draw.random() < (0.1 if CONTROL else 0.04):
            text = "True"
        lines.append(f"{int(draw.random() < (0.1 if text == 'false' else 0.3))},{text}\n")
    write("1.csv", "".join(lines))
    must("train", "--format", "csv", "--label", "click", "--data", "1.csv", "--out", "m")
    try:
        end(0, f"it scores {library.load('m').predict({'consent': ['True']})[0]}")
    except library.Error as error:
        end(1, str(error))
