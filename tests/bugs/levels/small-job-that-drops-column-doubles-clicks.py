#!/usr/bin/python3
"""A small job that dropped a useless column doubled all predictions of a model with a list.

A series has learnt 15 days. A job of 300 rows follows, with `--ignore junk` for a column of noise.
It must move the level little.

Kind: wrong answer
--control: the column stays.
"""

import numpy as np
import rig
from rig.timed_logs import as_times

rig.begin(200)
rng = np.random.default_rng(0)
of_site, of_tag = rng.normal(0, 0.5, 50), np.r_[0.9, 0.6, 0.5, rng.normal(0, 0.4, 27)]
shares = 1 / np.arange(1, 31)


def write(name, days, rows):
    hours = np.sort(rng.uniform(24 * days[0], 24 * days[-1] + 24, rows * len(days)))
    sites = rng.integers(0, 50, len(hours))
    tags = [np.unique(own) for own in rng.choice(30, (len(hours), 4), p=shares / shares.sum())]
    margins = -5.5 + of_site[sites] + [of_tag[own].sum() for own in tags]
    margins += 0.5 * (hours // 24 % 7 >= 5)
    columns = {"ts": as_times(hours), "site": rig.named("s", sites)}
    columns["tags"] = [f"[{' '.join(map(str, own))}]" for own in tags]
    columns["junk"] = rig.named("j", rng.integers(0, 5, len(hours)))
    rig.write_csv(name, columns | {"click": rig.clicks(rng, margins)})
    return (hours // 24 - days[0]).astype(int), rig.sigmoid(margins)


rig.write("job.toml", 'format = "csv"\nlabel = "click"\ninit = "m"\nout = "m"\nworkers = 1\n')
days, chances = write("week.csv", range(21, 28), 3000)
write("history.csv", range(15), 20_000)
rig.must("train", "job.toml", "--data", "history.csv")
before = rig.predict("m", "week.csv").sum() / chances.sum()
write("small.csv", [15], 300)
options = ["--ignore", "junk"] * (not rig.CONTROL)
done = rig.run("train", "job.toml", "--data", "small.csv", "--accept", "volume", *options)
if done.code:
    rig.give_up(rig.said(done))
after = rig.predict("m", "week.csv").sum() / chances.sum()
rig.conclude(
    abs(after / before - 1) > 0.15,
    f"predicted over true clicks were {before:.2f} before the small job, and are {after:.2f} after it",
)
