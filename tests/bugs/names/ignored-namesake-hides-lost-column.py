#!/usr/bin/python3
"""With `--ignore request.id`, a night that has lost `ad.id` passes the gate.

Kind: WRONG ANSWER.

The logs have the columns `request.id`, `user.id` and `ad.id`. The job gives the first as --id, and
ignores it. The second night's export has lost `ad.id`. The job exits 0 and publishes a version that
no longer reads the ad. A running scorer takes it up, and gives all ads of a user one score.

Promise: docs/reference/gate.md says that the check `columns` refuses a night in which a column is
missing, unless --ignore names that column.

--control: the columns are named request_id, user_id and ad_id.
"""

import numpy as np
import rig

import nightjar

rig.begin(100)
REQUEST, USER, AD = (
    f"{table}{'_' if rig.CONTROL else '.'}id" for table in ("request", "user", "ad")
)
rng = np.random.default_rng(0)
of_user, of_ad = rng.normal(0, 0.8, 3000), rng.normal(0, 0.4, 200)
for night in 1, 2:
    users, ads = rng.integers(0, 3000, 60_000), rng.integers(0, 200, 60_000)
    columns = {REQUEST: rig.named(f"r{night}-", range(60_000)), USER: rig.named("u", users)}
    columns |= {AD: rig.named("a", ads)} if night == 1 else {}
    rig.write_csv(
        f"{night}.csv", columns | {"click": rig.clicks(rng, -2 + of_user[users] + of_ad[ads])}
    )
options = [
    "--format=csv",
    "--label=click",
    f"--id={REQUEST}",
    f"--ignore={REQUEST}",
    "--init=m",
    "--out=m",
]
rig.must("train", *options, "--data=1.csv")
model = nightjar.load("m")
candidates = {USER: ["u1"] * 200, AD: rig.named("a", range(200))}
before = len(set(model.predict(candidates)))
done = rig.run("train", *options, "--data=2.csv")
model.refresh()
scores = model.predict(candidates)
rig.conclude(
    model.version != 1,
    f"the night without {AD} exited {done.code}, and the scorer uses version {model.version}. A user's "
    f"200 ads had {before} different scores, and now have {len(set(scores))}",
)
