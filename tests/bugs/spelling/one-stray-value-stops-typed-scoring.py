#!/usr/bin/python3
"""One row of the second night's 10,000 spells a category's number in another way. A Python scorer that follows
the folder must go on scoring the typed values that all the other rows have. --control has no such row."""

import contextlib
import logging
import random

from rig import CONTROL, end, must, scratch, write

# The column's texts, the stray one, and the first text as a request has it.
CASES = {
    "position": (list("12345"), "+1", 1),
}


def night(column, number, stray):
    draw, texts = random.Random(number), CASES[column][0]
    text = f"click,{column},site\n"
    for row in range(10000):
        place = draw.randrange(len(texts))
        value = stray if stray and row == 5000 else texts[place]
        text += (
            f"{int(draw.random() < 0.1 + place / len(texts) / 4)},{value},s{draw.randrange(50)}\n"
        )
    write(f"{column}{number}.csv", text)
    options = ["--format", "csv", "--label", "click", "--init", column, "--out", column]
    must("train", *options, "--data", f"{column}{number}.csv")


with scratch():
    import nightjar as library

    logging.disable()
    wrong = []
    for column, (texts, stray, typed) in CASES.items():
        night(column, 1, None)
        model = library.load(column)
        model.predict({column: [typed], "site": ["s1"]})
        night(column, 2, None if CONTROL else stray)
        try:
            model.refresh()
            score = model.predict({column: [typed], "site": ["s1"]})[0]
            if score != model.predict({column: [texts[0]], "site": ["s1"]})[0]:
                wrong.append(f"{column}: {typed} scores otherwise than its text")
        except library.Error as error:
            wrong.append(f"version {model.version}: {error}")
    # Here the rare text is the value's main spelling, so a typed one must not get the other's score.
    for column, typed, text, plain in ("price", 9, "$9", "9"), ("opted", False, "False", "false"):
        common = ["1", "2"] if column == "price" else ["true", "unknown"]
        values = common * 5000 + [text] * 30 + [plain]
        rows = [
            f"{int(value == text or row % 7 == 0)},{value}\n" for row, value in enumerate(values)
        ]
        random.Random(1).shuffle(rows)
        write(f"{column}.csv", f"click,{column}\n" + "".join(rows))
        options = ["--format", "csv", "--label", "click", "--categorical", column]
        must("train", *options, "--data", f"{column}.csv", "--out", column)
        model = library.load(column)
        learnt = model.predict({column: [text]})[0]
        with contextlib.suppress(library.Error):
            if model.predict({column: [typed]})[0] != learnt:
                wrong.append(f"{column}: {typed} scores otherwise than {text}")
    end(int(bool(wrong)), "\n".join(wrong) or "all scored")
