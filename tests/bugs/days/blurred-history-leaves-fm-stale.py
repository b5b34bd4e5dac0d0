#!/usr/bin/python3
"""After a week's history in which the values' effects drift, `fm` scores the next day badly.

Seven daily files, in order, have a time and three categories that do not interact. The next day
has the effects of the last. `fm` exits 0, and its loss on that day is about 5% above that of `lr`.
It was within 1% while such a history was trained in file order.

Kind: wrong answer.
--control: nothing drifts.
"""

import numpy as np
import rig

ROWS, DAYS, KEPT = 100_000, 7, 1 if rig.CONTROL else 0.9
rig.allow_commands(250)
rng = np.random.default_rng(1)
effects = [rng.normal(0, 0.5, values) for values in (30, 300, 3000)]


def write_day(name, day):
    seconds = np.sort(rng.integers(0, 86400, ROWS))
    columns = {"time": (np.datetime64("2026-09-07T00:00:00") + day * 86400 + seconds).astype(str)}
    margins = -2 + 0.3 * np.cos(seconds / 86400 * 2 * np.pi)
    for number, effect in enumerate(effects):
        drawn = (len(effect) * rng.random(ROWS) ** 2).astype(int)
        margins += effect[drawn]
        columns[f"c{number}"] = rig.named("v", drawn)
    chances = rig.sigmoid(margins)
    rig.write_csv(name, {"click": (rng.random(ROWS) < chances).astype(int)} | columns)
    return chances


def loss_of(model):
    options = ["--format", "csv", "--label", "click", "--workers", 2, "--servers", 2]
    rig.must("train", "--data", "week", "--model", model, "--out", model, *options)
    scores = rig.predict(model, "next.csv")
    return -np.mean(truth * np.log(scores) + (1 - truth) * np.log(1 - scores))


for day in range(DAYS):
    for effect in effects:
        effect[:] = KEPT * effect + rng.normal(0, 0.5 * (1 - KEPT**2) ** 0.5, len(effect))
    write_day(f"week/{day}.csv", day)
truth = write_day("next.csv", DAYS)
fm, lr = loss_of("fm"), loss_of("lr")
rig.end(fm > 1.02 * lr, f"the next day's loss: fm {fm:.4f}, lr {lr:.4f} ({fm / lr - 1:+.1%})")
