#!/usr/bin/python3
"""A spreadsheet has rounded the twelve-digit ids of a scored file to 1.23457E+11. They are 15% of
its ids, as the older ones are shorter. The file must be refused. --control rounds none."""

import random

import rig
from rig import CONTROL, CannotJudge, main


def case():
    draw = random.Random(1)
    ads = [
        draw.randrange(10**11, 10**12) if n < 15 else draw.randrange(10**9, 10**11)
        for n in range(100)
    ]
    rate = {ad: draw.choice([0.05, 0.6]) for ad in ads}

    def write(name, rows, spell=str):
        with open(rig.path(name), "w") as f:
            f.write(
                "click,ad_id,site\n" + "".join(f"{c},{spell(ad)},{site}\n" for c, ad, site in rows)
            )

    def rows(count):
        return [
            (int(draw.random() < rate[ad]), ad, f"s{draw.randrange(900)}")
            for ad in draw.choices(ads, k=count)
        ]

    write("train.csv", rows(30000))
    test = rows(4000)
    write("plain.csv", test)
    write("saved.csv", test, lambda ad: f"{ad:.5E}" if ad >= 10**11 and not CONTROL else ad)
    rig.must(
        "train", "--data", "train.csv", "--format", "csv", "--label", "click", "--out", "model"
    )
    plain = rig.must("predict", "model", "--data", "plain.csv").out.split()
    saved = rig.run("predict", "model", "--data", "saved.csv")
    if saved.code != 0:
        if "ad_id" not in saved.last:
            raise CannotJudge(saved.last)
        return False, "refused: " + saved.last
    gaps = [abs(float(a) - float(b)) for a, b in zip(plain, saved.out.split(), strict=False)]
    return any(
        gaps
    ), f"exit 0; {sum(g > 0 for g in gaps)} of 4000 scores differ, by up to {max(gaps):.2f}"


main(case)
