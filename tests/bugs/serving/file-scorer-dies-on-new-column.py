#!/usr/bin/python3
"""A Python scorer gives `predict` files of requests. Version 2 needs a column that they lack, so version 1 must
stay in use and `check` must fail. --control gives the same requests as a dict."""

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


def failure(call, *arguments):
    try:
        call(*arguments)
    except library.Error as error:
        return str(error)[-120:]


with scratch():
    import nightjar as library

    logging.disable()
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    log("1.csv", 1, False)
    log("2.csv", 2, True)
    write("requests.csv", "site\ns1\n")
    requests = {"site": ["s1"]} if CONTROL else "requests.csv"
    must(*train, "--data", "1.csv")
    model = library.load("m")
    model.predict(requests)
    must(*train, "--data", "2.csv")
    failure(model.refresh)
    errors = [error for _ in range(5) if (error := failure(model.predict, requests))]
    health = failure(model.check) or "passes"
    end(
        int(bool(errors)),
        f"version {model.version}; {len(errors)} of 5 calls raised {errors[:1]}; check: {health}",
    )
