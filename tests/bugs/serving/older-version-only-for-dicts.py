#!/usr/bin/python3
"""Version 2 needs a column that a Python scorer's requests lack, so it says that version 1 stays in use. Then
it must score the same row from a file and from `encode`, and its `columns` and `lookup` must be version 1's.
--control lets the scorer have a request before version 2 comes."""

import logging
import random

from rig import CONTROL, end, must, scratch, write


def log(name, seed, with_ad):
    draw = random.Random(seed)
    text = "click,site" + ",ad" * with_ad + "\n"
    for _ in range(30000):
        site = draw.randrange(20)
        text += f"{int(draw.random() < 0.03 + site / 100)},s{site}"
        text += f",ad{draw.randrange(10)}" * with_ad + "\n"
    write(name, text)


def outcome(call, *arguments):
    try:
        return call(*arguments)
    except library.Error as error:
        return str(error)[:80]


with scratch():
    import nightjar as library

    logging.disable()
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    log("1.csv", 1, False)
    log("2.csv", 2, True)
    write("short.csv", "site\ns1\n")
    write("whole.csv", "site,ad\ns1,ad0\n")
    request = {"site": ["s1"]}
    must(*train, "--data", "1.csv")
    model = library.load("m")
    if CONTROL:
        model.predict(request)
    must(*train, "--data", "2.csv")
    outcome(model.refresh)
    model.predict(request)
    if model.version != 1:
        end(2, "could not judge: the scorer does not say that it uses version 1")
    first = library.load("m/versions/1.json")
    calls = {
        "columns": lambda m: m.columns,
        "the same row in a file": lambda m: m.predict("short.csv")[0],
        "a file with the new column": lambda m: m.predict("whole.csv")[0],
        "predict(encode)": lambda m: m.predict(m.encode(request))[0],
        "lookup": lambda m: float(abs(m.lookup(0, list(range(16)))).sum()),
    }
    wrong = []
    for name, call in calls.items():
        got, wanted = outcome(call, model), outcome(call, first)
        if got != wanted:
            wrong.append(f"{name}: {got}, not {wanted}")
    end(int(bool(wrong)), f"version {model.version}; " + ("; ".join(wrong) or "all as version 1"))
