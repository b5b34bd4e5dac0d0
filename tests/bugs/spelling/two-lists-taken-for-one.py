#!/usr/bin/python3
"""A deep model takes two list columns for one, if 16 bits of their names' hashes are equal.

The lists slot46 (ads that the user clicked) and slot67 (ads that the user hid) share one table.
The job exits 0 without a warning. But the model gives a row the same score when its two lists
change places, and learns nothing from them. With the second named slot68 it learns both.
Other such names are C21 and C74, f95 and f169, and clicked_items_90d and bought_sites. A cross of
a list has a tag too. Among 100 lists and such crosses, some pair is alike in 7% of schemas.
Without --share the items keep their rows, but both lists feed the inputs of the one that comes first.

Kind: wrong answer
--control: the second list is named slot68.
"""

import random

import numpy as np
import rig

HEADER = ["click", "site", "slot46", "slot68" if rig.CONTROL else "slot67"]


def draw(count, seed):
    chance = random.Random(seed)
    for _ in range(count):
        site, ads = chance.randrange(10), chance.sample(range(40), 4)
        taste = [1 if ad % 2 else -1 for ad in ads]
        odds = -1 + 0.2 * (site - 5) + sum(taste[:2]) - sum(taste[2:])
        clicked, hidden = (f"[ad{one},ad{other}]" for one, other in (ads[:2], ads[2:]))
        yield int(chance.random() < rig.sigmoid(odds)), f"s{site}", clicked, hidden


def save(name, rows):
    rig.write(name, "".join("\t".join(map(str, row)) + "\n" for row in [HEADER, *rows]))


def case():
    held = list(draw(3000, 2))
    save("train.tsv", draw(60000, 1))
    save("held.tsv", held)
    save("swapped.tsv", [(click, site, hidden, clicked) for click, site, clicked, hidden in held])
    job = rig.run(
        *"train --model deep --format csv --label click --data train.tsv --out m --share".split(),
        ",".join(HEADER[2:]),
    )
    if job.code == 2 and all(name in job.last for name in HEADER[2:]):
        return False, f"refused: {job.last}"
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    scores, swapped = rig.predict("m", "held.tsv"), rig.predict("m", "swapped.tsv")
    clicks = np.array([row[0] for row in held])
    loss = -np.log(np.where(clicks, scores, 1 - scores)).mean()
    moved = abs(scores - swapped).max()
    return moved < 0.01, (
        f"exit 0, held-out loss {loss:.3f}; with clicked and hidden ads exchanged, "
        f"no score of 3,000 moves by more than {moved:.6f}"
    )


rig.main(case)
