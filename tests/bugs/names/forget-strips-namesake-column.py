#!/usr/bin/python3
"""Forgetting some users also removes the ads and sites that have the same ids, from every version.

Kind: LOSS, and then WRONG ANSWER.

The logs have the columns `user.id`, `ad.id` and `site.id`, as flattened JSON has them. Training
and scoring take them for three columns. `nightjar forget --column user.id` is given 60 users whose
ids are whole numbers. It exits 0 and says that it forgot 60 values of 'user.id'. But it has also
removed the weights of every ad and every site with one of those numbers. Rows of other users then
score differently. All kept versions were rewritten, so no rollback brings the weights back.

Promise: docs/reference/forgetting.md says that other values score as before, except on a hash
collision or under --share. Neither is the case here: `deep` has no hashed table.

--control: the columns are named user_id, ad_id and site_id.
"""

import numpy as np
import rig

rig.begin(110)
USER, AD, SITE = (f"{table}{'_' if rig.CONTROL else '.'}id" for table in ("user", "ad", "site"))
rng = np.random.default_rng(0)
of_user, of_ad, of_site = rng.normal(0, 0.5, 400), rng.normal(0, 1, 100), rng.normal(0, 0.5, 30)


def write_logs(name, count, first_user=0):
    users = rng.integers(first_user, 400, count)
    ads, sites = rng.integers(0, 100, count), rng.integers(0, 30, count)
    clicks = rig.clicks(rng, -1.5 + of_user[users] + of_ad[ads] + of_site[sites])
    rig.write_csv(name, {USER: users, AD: ads, SITE: sites, "click": clicks})
    return clicks


for night in 1, 2:
    write_logs(f"night{night}.csv", 60_000)
    options = "--model deep --format csv --label click --init m --out m".split()
    rig.must("train", *options, "--data", f"night{night}.csv")
labels = write_logs("others.csv", 10_000, first_user=60)
before = {n: rig.predict(f"m/versions/{n}.json", "others.csv") for n in (1, 2)}

rig.write("deleted-users.txt", "".join(f"{user}\n" for user in range(60)))
done = rig.run("forget", "m", "--column", USER, "--values", "deleted-users.txt")
after = {n: rig.predict(f"m/versions/{n}.json", "others.csv") for n in (1, 2)}
changed = {n: float((before[n] != after[n]).mean()) for n in before}
rig.conclude(
    any(changed.values()),
    f"forget of 60 values of {USER} exited {done.code}. Of the rows of other users, "
    f"{changed[2]:.0%} score differently in the current version and {changed[1]:.0%} in the one "
    f"before. Their log loss went from {rig.log_loss(labels, before[2]):.4f} to "
    f"{rig.log_loss(labels, after[2]):.4f}",
)
