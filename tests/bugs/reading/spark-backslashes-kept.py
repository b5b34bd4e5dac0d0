#!/usr/bin/python3
r"""Spark writes the value `CORP\ann,x` as "CORP\\ann,x". A row must get the same score whether or not
another row of its file has a \". --control has none in either file."""

import random

import rig
from rig import CONTROL, main


def spark(value):
    if not any(c in value for c in ',"'):
        return value
    return '"' + value.replace("\\", "\\\\").replace('"', '\\"') + '"'


def case():
    draw = random.Random(1)

    def rows(count):
        for _ in range(count):
            n = draw.randrange(20)
            yield (
                int(draw.random() < 0.05 + 0.04 * n),
                f"shoes\\kind{n},new",
                f"s{draw.randrange(5000)}",
            )

    def write(name, lines):
        with open(rig.path(name), "w") as f:
            f.write(
                "click,path,site\n" + "".join(f"{c},{spark(p)},{spark(s)}\n" for c, p, s in lines)
            )

    quoted = [(0, "screens", 'the 24", wide')] * 3
    plain = [(0, "screens", "wide")] * 3
    write("train.csv", list(rows(20000)))
    test = list(rows(2000))
    write("first.csv", plain + test)
    write("second.csv", (plain if CONTROL else quoted) + test)
    train = "train --data train.csv --format csv --label click --out model".split()
    if "--quote backslash" not in rig.run(*train).last:
        return True, "train did not ask for --quote"
    rig.must(*train, "--quote", "backslash")
    first, second = (
        rig.must("predict", "model", "--data", name).out.split()[3:]
        for name in ("first.csv", "second.csv")
    )
    differ = sum(a != b for a, b in zip(first, second, strict=False))
    measured = rig.must("eval", "model", "--data", "second.csv").out.strip()
    return (
        differ > 0,
        f"{differ} of the same 2000 rows score differently in the second file: {measured}",
    )


main(case)
