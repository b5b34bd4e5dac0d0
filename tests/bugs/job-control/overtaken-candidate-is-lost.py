#!/usr/bin/python3
"""A --no-publish job is still training when a later night publishes in its folder. It must leave its candidate.

--control: no night comes between.
"""

import rig

rig.must(*rig.counted(0, "m"))
rig.apply_brake()
options = ["--no-publish", "--state=trial", "--step-rows=20", "--workers=1"]
trial = rig.start(*rig.counted(1, "m", *options, rows=20_000))
rig.await_rows("trial")
rig.ENV.clear()
if not rig.CONTROL:
    rig.must(*rig.counted(2, "m"))
if trial.code is not None:
    rig.give_up("the job ended too soon")
rig.release_brake()
code, _ = rig.finish(trial)
states = rig.versions("m")
rig.conclude("candidate" not in states.values(), f"exit {code}, {states}: {trial.last}")
