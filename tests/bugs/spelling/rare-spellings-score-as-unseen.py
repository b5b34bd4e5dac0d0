#!/usr/bin/python3
"""A category has learnt 007, and Python scores the number 7. That must get the same score, or be refused. It scores
as unseen if under 5% of the numbers were written so, or if the latest night had none of them.

--control scores the text."""

import random

from rig import CONTROL, end, must, scratch, write


def train(model, values):
    draws = (random.choice(values) for _ in range(20000))
    lines = (f"{int(random.random() < (0.8 if v == '007' else 0.1))},{v}\n" for v in draws)
    name = f"{model}-{len(values)}.csv"
    write(name, "click,code\n" + "".join(lines))
    options = "--format csv --label click --categorical code --accept all".split()
    must("train", *options, "--data", name, "--init", model, "--out", model)


with scratch():
    import nightjar as library

    random.seed(1)
    usual = ["web", "shop", *map(str, range(90, 130))]
    train("rare", [*usual, "007"])
    train("earlier", [*usual, "004", "005", "006", "007"])
    train("earlier", usual)
    wrong = []
    for name in ("rare", "earlier"):
        model = library.load(name)
        learnt, unseen = model.predict({"code": ["007", "other"]})
        if learnt < unseen + 0.2:
            end(2, f"could not judge: {name} scores 007 at {learnt:.2f}")
        try:
            score = model.predict({"code": ["007" if CONTROL else 7]})[0]
        except library.Error:
            continue
        if abs(score - learnt) > 0.01:
            wrong.append(f"{name}: {score:.2f} for {learnt:.2f}")
    end(int(bool(wrong)), f"scored as unseen: {wrong}")
