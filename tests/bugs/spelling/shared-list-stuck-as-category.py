#!/usr/bin/python3
"""Under --share, a list that is still empty on its first night is a category for good.

The job file says --share ad,clicked_ads, as in the manual. On the first night the logs have the
column clicked_ads, but it is not filled yet. From the second night it holds lists, such as
[ad3,ad17,ad8]. Each whole text is then one category, so its items are never learnt or shared.
The manual says that "a column of one value has no type yet". The nights exit 0. Their summary
suggests --list, which is then refused, so only a new series mends it.

Kind: wrong answer
--control: on the first night the empty lists are written as [].
"""

import random

import numpy as np
import rig

TRAIN = "train --model deep --format csv --label click --share ad,clicked_ads --out m --init m"


def save(name, count, seed, filled):
    chance, lines, tastes = random.Random(seed), ["click\tsite\tad\tclicked_ads\n"], []
    for _ in range(count):
        site, ads = chance.randrange(10), chance.sample(range(200), 3)
        known = chance.random() < filled
        tastes.append(sum(1 if ad % 2 else -1 for ad in ads))
        click = int(chance.random() < rig.sigmoid(-1 + 0.3 * (site - 5) + 0.7 * tastes[-1]))
        text = "[" + ",".join(f"ad{ad}" for ad in ads) + "]" if known else "[]" * rig.CONTROL
        lines.append(f"{click}\ts{site}\tad{chance.randrange(200)}\t{text}\n")
    rig.write(name, "".join(lines))
    return np.array(tastes)


def case():
    for night, filled in enumerate((0, 0.4, 0.6)):
        save(f"{night}.tsv", 60000, night, filled)
        job = rig.run(*TRAIN.split(), "--data", f"{night}.tsv")
        if night == 0 and job.code == 2 and "clicked_ads" in job.last:
            return False, f"refused: {job.last}"
        if job.code != 0:
            raise rig.CannotJudge(rig.said(job))
    tastes = save("held.tsv", 3000, 9, 1)
    scores = rig.predict("m", "held.tsv")
    gap = scores[tastes > 0].mean() - scores[tastes < 0].mean()
    save("3.tsv", 60000, 3, 0.6)
    mend = rig.run(*TRAIN.split(), "--data", "3.tsv", "--list", "clicked_ads:,")
    return gap < 0.1, (
        f"three nights exit 0; good histories lead bad ones by {gap:.3f}. "
        f"A fourth with --list exits {mend.code}: {mend.last}"
    )


rig.main(case)
