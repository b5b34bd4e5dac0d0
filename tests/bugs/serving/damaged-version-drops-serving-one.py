#!/usr/bin/python3
"""Version 2 needs a column that a Python scorer's requests lack, so version 1 scores them all. Version 3 does
without that column again, but is damaged. Version 1 must stay in use. --control publishes no version 3."""

import glob
import logging
import os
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


with scratch():
    import nightjar as library

    logging.disable()
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    for night in 1, 2, 3:
        log(f"{night}.csv", night, night == 2)
    must(*train, "--data", "1.csv")
    model = library.load("m")
    must(*train, "--data", "2.csv")
    model.refresh()  # Before the first request.
    request = {"site": ["s1"]}
    try:
        good = model.predict(request)[0]
    except library.Error as error:
        end(2, f"could not judge: {error}")
    if not CONTROL:
        before = set(glob.glob("m/parts/*.weights"))
        must(*train, "--data", "3.csv", "--accept", "all")
        for part in set(glob.glob("m/parts/*.weights")) - before:
            os.truncate(part, os.path.getsize(part) // 2)
    said = "nothing"
    try:
        model.refresh()
    except library.Error as error:
        said = str(error)[:70]
    try:
        later = model.predict(request)[0]
    except library.Error as error:
        end(1, f"refresh said: {said}; the request that scored {good:.3f} now fails: {error}")
    end(int(later != good), f"scored {good:.3f}, then {later:.3f}; refresh said: {said}")
