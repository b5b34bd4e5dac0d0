#!/usr/bin/python3
"""A night without the column `ad` is published, and rolled back. A Python scorer follows both moves. Then
one request lacks `ad`. A whole file that is scored after it must still get the current version's scores.
--control sends no such request."""

import random

from rig import CONTROL, end, must, scratch, write


def log(name, seed, with_ad):
    draw = random.Random(seed)
    text = "click,site" + ",ad" * with_ad + "\n"
    for _ in range(30000):
        ad = draw.randrange(10)
        click = int(draw.random() < (0.6 if ad == 0 else 0.03))
        text += f"{click},s{draw.randrange(20)}" + f",ad{ad}" * with_ad + "\n"
    write(name, text)


with scratch():
    import nightjar as library

    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    log("1.csv", 1, True)
    log("2.csv", 2, False)
    must(*train, "--data", "1.csv")
    model = library.load("m", poll_seconds=3600)
    whole = {"site": ["s1"], "ad": ["ad0"]}
    model.predict(whole)
    must(*train, "--data", "2.csv", "--accept", "all")
    model.refresh()
    model.predict(whole)
    must("rollback", "m")
    model.refresh()
    write("whole.csv", "site,ad\ns1,ad0\n")
    good = model.predict("whole.csv")[0]
    if model.version != 1:
        end(2, "could not judge: the scorer did not follow the rollback")
    if not CONTROL:
        try:
            model.predict({"site": ["s1"]})
        except library.Error:
            pass
    try:
        model.refresh()
    except library.Error:
        pass
    later = model.predict("whole.csv")[0]
    end(
        int(later != good),
        f"after the rollback the file scores {good:.3f}; "
        f"then {later:.3f}, by version {model.version}",
    )
