#!/usr/bin/python3
"""One bit of a new version's report.json is flipped, in the size of its table."""

import re

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    import nightjar as library

    must("generate", "clicks", "--out", "logs", "--rows", 100000, "--test-rows", 10000)
    train = [
        "train",
        "--data",
        "logs/train",
        "--format",
        "criteo",
        "--weights",
        2000000,
        "--out",
        "m",
    ]
    must(*train)
    served = library.load("m")
    old = served.predict("logs/test")
    must(*train, "--fresh", "--seed", 2)
    good = must("eval", "m", "--data", "logs/test").out.strip()
    new = library.load("m").predict("logs/test")
    text = bytearray(open("m/report.json", "rb").read())
    size = re.search(rb'"rows": *"2000000"', text)
    if not size:
        end(2, "could not judge: report.json does not hold the table's size")
    if not CONTROL:
        text[size.end() - 8] ^= 1  # 2000000 becomes 3000000.
    write("m/report.json", bytes(text))
    after = run("eval", "m", "--data", "logs/test")
    try:
        moved = served.refresh()
    except library.Error:
        moved = False
    now = served.predict("logs/test")
    sound = (now == old).all() or (now == new).all()
    right = sound and (after.code != 0 or after.out.strip() == good)
    end(
        0 if right else 1,
        f"before: {good}; after: exit {after.code}, {after.out.strip() or after.last}; "
        f"a running server {'took it up' if moved else 'kept its version'}",
    )
