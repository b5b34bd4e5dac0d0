#!/usr/bin/python3
"""UNTRUE STATEMENT: after a resize or a continuation, the report calls the earlier training "planning".

A job plans for under a second, trains for 15 s, and is resized. Its report, and `status --json`,
then have over 15 s of `planning`, and only the rest as `training`. So a night that is resized after
two hours reports two hours of planning, and a speed that no machine has. In the control the job is
not resized.

It breaks docs/reference/watching.md, which gives the meaning of `phases`. By
docs/reference/continuations.md, only `replacements` is limited to the chain's last job.

The cause: PhasesJson in src/cluster/status/times.cc takes the time from the submission to the
milestone `planned` for planning. A continuation's master starts without milestones, but on the
chain's clock, so StateEditor::NotePlanned stamps the moment at which the continuation began.

The cure that I would try is to carry each job's phases in pb::Continuation, as `cpu_seconds` is
carried, and to add them up.
"""

import rig
from rig import chains

rig.begin(120)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 4)
options = ["--out", "model", "--store", store, "--workers", 2, "--servers", 3, "--step-rows", 20]
job = rig.start("train", *chains.write_night(200_000), *options)
before = chains.await_training(store, "training", lambda now: now["phases"]["training"] > 15)
if not rig.CONTROL:
    rig.must("resize", "--store", store, "--servers", 4)
rig.release_brake()
if job.wait(60) != 0:
    rig.give_up(job.last)

phases = rig.report("model")["phases"]
rig.conclude(
    phases["planning"] > before["phases"]["planning"] + 10,
    f"status had {before['phases']}, and the report has {phases}",
)
