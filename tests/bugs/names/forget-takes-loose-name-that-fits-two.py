#!/usr/bin/python3
"""WRONG ANSWER. `forget` exits 0, and the current version scores every forgotten user as before.

Hive writes the column as `logs.user`, and the weekly command is `forget --column user`. The table is
renamed, so the column comes as `logs_v2.user`, and that night is accepted. The same command now says
"Forgot 50 values of 'user'", but erases only the weights of the column that has gone.
Release 2f8793e8 erased both. Likewise, if `user.id` joins `ad.id`, `--column id` erases only ads.
--control: the table keeps its name.

It breaks docs/reference/forgetting.md: "A loose spelling that fits two columns is refused", and the
values "then score as if the model had never seen them".
Cause: FindSources takes a version in which the name is ambiguous for one that lacks the column, and
goes on with what an older version resolves it to."""

import numpy as np
import rig

rng = np.random.default_rng(0)
effects = rng.normal(0, 1.5, 100)
LATER = "logs.user" if rig.CONTROL else "logs_v2.user"
for night, name in enumerate(["logs.user", LATER]):
    users, sites = rng.integers(0, 100, 6000), rng.integers(0, 20, 6000)
    columns = {name: rig.named("u", users), "site": rig.named("s", sites)}
    rig.write_csv(f"{night}.csv", {"click": rig.clicks(rng, effects[users] - 1), **columns})
    words = ["--format=csv", "--label=click", "--workers=1", "--accept=columns,uncompared"]
    rig.must("train", *words, f"--data={night}.csv", "--init=m", "--out=m")

gone = [f"u{n}" for n in range(50)]
rig.write_csv("asked.csv", {LATER: [*gone, "unseen"], "site": ["s1"] * 51})
rig.write("gone.txt", "\n".join(gone) + "\n")
forgot = rig.run("forget", "m", "--column", "user", "--values", "gone.txt")
scores = rig.predict("m", "asked.csv")
known = (scores[:-1] != scores[-1]).sum()
rig.end(
    forgot.code == 0 and known > 0,
    f"forget exited {forgot.code}; {known} of 50 forgotten users score otherwise than an unseen one",
)
