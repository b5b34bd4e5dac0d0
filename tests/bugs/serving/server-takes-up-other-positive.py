#!/usr/bin/python3
"""A scorer follows a folder into which a model with another --positive is published. It must keep the
old version. Case 1: `click` becomes `click,view`. Case 2: no --positive becomes `--positive 0`.
--control gives the new model a --positive with no value in common with the old one."""

import random

from rig import CONTROL, end, must, scratch, write


def log(name, labels, seed):
    draw = random.Random(seed)
    rows = [
        f"{draw.choices(list(labels), list(labels.values()))[0]},s{draw.randrange(20)}\n"
        for _ in range(20000)
    ]
    write(name, "event,site\n" + "".join(rows))


with scratch():
    import nightjar as library

    cases = [
        ({"click": 5, "view": 65, "none": 30}, ["--positive", "click"], "click,view"),
        ({"1": 5, "0": 95}, [], "0"),
    ]
    if CONTROL:
        cases = [(cases[0][0], cases[0][1], "view"), (cases[1][0], ["--positive", "1"], "0")]
    shows, seen = False, []
    for number, (labels, old, new) in enumerate(cases):
        train = ["train", "--format", "csv", "--label", "event", "--out", f"m{number}"]
        log("1.csv", labels, 1)
        log("2.csv", labels, 2)
        must(*train, "--data", "1.csv", *old)
        model = library.load(f"m{number}")
        before = model.predict({"site": ["s1"]})[0]
        must(*train, "--data", "2.csv", "--positive", new, "--accept", "all")
        try:
            model.refresh()
            model.check()
            health = "healthy"
        except library.Error:
            health = "check fails"
        after = model.predict({"site": ["s1"]})[0]
        shows |= model.version != 1
        seen.append(
            f"{old[1:]} to {new}: version {model.version}, {before:.2f} to {after:.2f}, {health}"
        )
    end(int(shows), "; ".join(seen))
