#!/usr/bin/python3
"""One "unknown" among a night's codes lets files that lost their zeros be scored as unseen.

The column zip has five digits, as in 00140, and is under --categorical. One of 8,000 training rows
says "unknown". A scored file has been through pandas or a spreadsheet, and has 140. Without that
one row the file is refused. With it, predict exits 0 without a warning, and nearly every score is
wrong. Release 0.3.0 scored this file rightly, since it dropped the zeros. The same word ends the
checks for rounded long ids, UUIDs in capitals and 1,234, with no option at all (as in 0.3.0).

Kind: wrong answer
--control: no row has the word.
"""

import random

import rig


def learnt(number):
    return f"{number * 137 + 3:05}"


def respelt(number):
    return str(number * 137 + 3)


def save(name, count, seed, spell):
    chance, lines = random.Random(seed), ["click;site;zip\n"]
    for row in range(count):
        site, number = chance.randrange(10), chance.randrange(60)
        odds = -1 + 0.2 * (site - 5) + (1.5 if number % 2 else -1.5)
        value = "unknown" if row == 3 and not rig.CONTROL else spell(number)
        lines.append(f"{int(chance.random() < rig.sigmoid(odds))};s{site};{value}\n")
    rig.write(name, "".join(lines).encode(errors="surrogateescape"))


def case():
    save("train.csv", 8000, 1, learnt)
    save("same.csv", 1000, 2, learnt)
    save("other.csv", 1000, 2, respelt)
    rig.must(*"train --format csv --label click --data train.csv --out m --categorical zip".split())
    right = rig.predict("m", "same.csv")
    scored = rig.run("predict", "m", "--data", "other.csv")
    if scored.code == 2 and "zip" in scored.last:
        return False, f"refused: {scored.last}"
    errors = abs(rig.predict("m", "other.csv") - right)
    return errors.max() > 0, (
        f"exit 0 with {len(scored.err.splitlines())} warnings for {respelt(1)!a} in place of "
        f"{learnt(1)!a}; {(errors > 0).sum()} of 1,000 scores differ, by {errors.mean():.2f} on average"
    )


rig.main(case)
