#!/usr/bin/python3
"""A fixed bug, as its tester described it.

LOSS. Under --only-new, sixteen hours with a low click rate wait, and the operator runs the command once with
--accept click-rate. If that was a mistake, there is no way back: this one run has deleted every version from
before it, under the default --keep. An earlier build makes one version, and can be rolled back.

It breaks docs/nightly.md: after a bad hour was published, `nightjar rollback` returns to the version before it.

--control: the hours have the usual rate.
"""

import rig
from rig.followed_hours import first_day, follow, write_hour

first_day()
for hour in range(24, 40):
    write_hour(hour, kept_clicks=1 if rig.CONTROL else 0.45)
follow("--accept=click-rate").code == 0 or rig.give_up("the hours were not accepted")
kept, result = sorted(rig.versions("live")), rig.run("rollback", "live", 1)
rig.end(
    result.code != 0,
    f"one run left the versions {kept}; a rollback to before it exited {result.code}",
)
