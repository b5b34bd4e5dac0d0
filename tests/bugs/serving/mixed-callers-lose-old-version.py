#!/usr/bin/python3
"""Version 2 needs a new column. One Python scorer gets requests with and without it, while it polls. Those
without must go on being scored by version 1. --control does not poll."""

import logging
import random
import time

from rig import CONTROL, allow_commands, end, must, scratch, write

allow_commands(120)


def log(name, seed, with_ad):
    draw = random.Random(seed)
    text = "click,site" + ",ad" * with_ad + "\n"
    for _ in range(30000):
        site = draw.randrange(20)
        text += f"{int(draw.random() < 0.03 + site / 100)},s{site}"
        text += f",ad{draw.randrange(10)}" * with_ad + "\n"
    write(name, text)


with scratch():
    import nightjar as library

    logging.disable()
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    log("1.csv", 1, False)
    log("2.csv", 2, True)
    must(*train, "--data", "1.csv")
    model = library.load("m", poll_seconds=0 if CONTROL else 0.01)
    short, whole = {"site": ["s1"]}, {"site": ["s1"], "ad": ["ad0"]}
    model.predict(whole)
    must(*train, "--data", "2.csv")
    model.refresh()
    if model.version != 2:
        end(2, "could not judge: the scorer did not take up version 2")
    began, failed, calls = time.time(), 0, 0
    while time.time() < began + 30 and failed < 100000:
        model.predict(whole)
        calls += 1
        try:
            model.predict(short)
        except library.Error as error:
            if not failed:
                first = f"after {time.time() - began:.2f} s and {calls} pairs: {error}"
            failed += 1
    end(
        int(failed > 0),
        f"{failed} short requests failed, the first {first}" if failed else "all scored",
    )
