#!/usr/bin/python3
"""A scored file in Latin-1 is refused for a category, but scored wrongly for a list.

The model learnt lists of words such as [café1,café7] in UTF-8. The scored file was saved in
Latin-1. predict exits 0 without a warning, and every item is unseen. The same happens to items
that lose or gain leading zeros, and to UUIDs in capitals. As plain columns, all are refused or read
rightly. No option is needed.

Kind: wrong answer
--control: the same values stand in a plain column.
"""

import random

import rig


def learnt(number):
    return f"café{number}"


def respelt(number):
    return learnt(number).encode("latin-1").decode(errors="surrogateescape")


def save(name, count, seed, spell):
    chance, lines = random.Random(seed), ["click;site;words\n"]
    for _ in range(count):
        site, number = chance.randrange(10), chance.randrange(60)
        odds = -1 + 0.2 * (site - 5) + (1.5 if number % 2 else -1.5)
        value = spell(number) if rig.CONTROL else f"[{spell(number)},{spell(chance.randrange(60))}]"
        lines.append(f"{int(chance.random() < rig.sigmoid(odds))};s{site};{value}\n")
    rig.write(name, "".join(lines).encode(errors="surrogateescape"))


def case():
    save("train.csv", 8000, 1, learnt)
    save("same.csv", 1000, 2, learnt)
    save("other.csv", 1000, 2, respelt)
    rig.must(*"train --format csv --label click --data train.csv --out m".split())
    right = rig.predict("m", "same.csv")
    scored = rig.run("predict", "m", "--data", "other.csv")
    if scored.code == 2 and "words" in scored.last:
        return False, f"refused: {scored.last}"
    errors = abs(rig.predict("m", "other.csv") - right)
    return errors.max() > 0, (
        f"exit 0 with {len(scored.err.splitlines())} warnings for {respelt(1)!a} in place of "
        f"{learnt(1)!a}; {(errors > 0).sum()} of 1,000 scores differ, by {errors.mean():.2f} on average"
    )


rig.main(case)
