#!/usr/bin/python3
"""Ids that a European spreadsheet has written as 2.371 are scored as unseen, without a word.

The model learnt the column ad in plain digits, as 2371. A scored file with 2,371 is refused. One
with 2.371, or with a no-break space as in French, exits 0, and every score is wrong. No option is
needed, and every value of the column is respelt.

Kind: wrong answer
--control: the thousands are marked with commas.
"""

import random

import rig


def learnt(number):
    return str(1000 + number * 1371)


def respelt(number):
    return f"{1000 + number * 1371:,}".replace(",", "," if rig.CONTROL else ".")


def save(name, count, seed, spell):
    chance, lines = random.Random(seed), ["click;site;ad\n"]
    for _ in range(count):
        site, number = chance.randrange(10), chance.randrange(60)
        odds = -1 + 0.2 * (site - 5) + (1.5 if number % 2 else -1.5)
        value = spell(number)
        lines.append(f"{int(chance.random() < rig.sigmoid(odds))};s{site};{value}\n")
    rig.write(name, "".join(lines).encode(errors="surrogateescape"))


def case():
    save("train.csv", 8000, 1, learnt)
    save("same.csv", 1000, 2, learnt)
    save("other.csv", 1000, 2, respelt)
    rig.must(*"train --format csv --label click --data train.csv --out m".split())
    right = rig.predict("m", "same.csv")
    scored = rig.run("predict", "m", "--data", "other.csv")
    if scored.code == 2 and "ad" in scored.last:
        return False, f"refused: {scored.last}"
    errors = abs(rig.predict("m", "other.csv") - right)
    return errors.max() > 0, (
        f"exit 0 with {len(scored.err.splitlines())} warnings for {respelt(1)!a} in place of "
        f"{learnt(1)!a}; {(errors > 0).sum()} of 1,000 scores differ, by {errors.mean():.2f} on average"
    )


rig.main(case)
