#!/usr/bin/python3
"""Every night has zip codes of five digits and "unknown". Codes with a leading zero come from the second night on.
The number and the text 2134 must score as 02134, or be refused. --control has them in the first night too."""

import random

from rig import CONTROL, end, must, scratch, write

with scratch():
    import nightjar as library

    draw = random.Random(1)
    train = "train --format csv --label click --init m --out m".split()
    for night in range(3):
        zips = ["unknown", *(str(10001 + 7 * i) for i in range(60))]
        zips += ["02134"] * (night > 0 or CONTROL)
        picks = (draw.choice(zips) for _ in range(20000))
        lines = (
            f"{int(draw.random() < (0.3 if z == '02134' else 0.1))},{z},a{draw.randrange(99)}\n"
            for z in picks
        )
        write(f"{night}.csv", "click,zip,ad\n" + "".join(lines))
        must(*train, "--data", f"{night}.csv")
    model, scores = library.load("m"), {}
    for value in "02134", "2134", 2134, "99999":
        try:
            scores[value] = round(float(model.predict({"zip": [value], "ad": ["a1"]})[0]), 4)
        except library.Error:
            pass
    is_wrong = any(
        scores.get(value, scores["02134"]) != scores["02134"] for value in ("2134", 2134)
    )
    end(int(is_wrong), f"scores: {scores}")
