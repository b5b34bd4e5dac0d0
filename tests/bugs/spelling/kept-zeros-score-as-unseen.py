#!/usr/bin/python3
"""A category of mostly words, and a list, have learnt 007 beside 40 other numbers. The number 7 must get the same
score, or be refused. --control scores the text."""

import random

from rig import CONTROL, end, must, scratch, write

with scratch():
    import nightjar as library

    draw, wrong = random.Random(1), []
    numbers = ["007", *map(str, range(90, 130))]
    for name, values, option, wrap in (
        ("words", numbers + [f"w{i}" for i in range(50)], "--categorical=code", lambda v: v),
        ("list", numbers, "--list=code:|", lambda v: [v]),
    ):
        picks = (draw.choice(values) for _ in range(40000))
        lines = (f"{int(draw.random() < (0.8 if v == '007' else 0.1))},{v}\n" for v in picks)
        write(f"{name}.csv", "click,code\n" + "".join(lines))
        data = ["--data", f"{name}.csv", "--format", "csv", "--label", "click"]
        must("train", *data, option, "--accept", "all", "--out", name)
        model = library.load(name)
        learnt, unseen = model.predict({"code": [wrap("007"), wrap("other")]})
        if learnt < unseen + 0.2:
            end(2, f"could not judge: {name} scores 007 at {learnt:.2f}")
        try:
            score = model.predict({"code": [wrap("007" if CONTROL else 7)]})[0]
        except library.Error:
            continue
        if abs(score - learnt) > 0.01:
            wrong.append(f"{name}: {score:.2f} for {learnt:.2f}")
    end(int(bool(wrong)), f"scored as unseen: {wrong}")
