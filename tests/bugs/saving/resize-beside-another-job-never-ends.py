#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""HANG: on a shared cluster, `resize` is accepted and then waits for ever, beside an idle machine.

Eight machines run servers, and two jobs of three servers each share them, so each job is lent four.
The job with the higher priority is resized to five servers. The command accepts that, since the
cluster has enough machines, and then never returns. Status says that the job's machines have no room
for its tables, although those are tiny. The other job keeps its fourth machine, on which it runs
nothing. In the control, the other job is not started. A job under --max-cores hangs in the same way.

It breaks docs/reference/resize.md, by which a resize is carried out, or is refused if too few
machines run servers, and waits for room only if the tables have grown. It also breaks
docs/reference/jobs.md, by which spare agents go by priority to the jobs that can use them. While the
request stands, the job does not grow by itself either.

The cause: OfferToResizedJob in src/cli/submit/resize.cc counts all of the cluster's agents, but
Resizer::FindObstacle in src/core/master/safety/resizer.cc counts only those that the job is lent.
MasterShell::Write in src/cli/roles/master_shell.cc states the job's demand for its present number of
servers, so the scheduler never hears that it wants more.

The cure that I would try is to state the demand for the larger of the two numbers while a resize is
wanted, and to refuse a resize that the other jobs' least, or --max-cores, rules out.
"""

import time

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 4, "--roles", "master,worker", prefix="hub")
rig.agents(store, 8, "--roles", "server", prefix="machine")
night = chains.write_night(400_000)
options = [*night, "--store", store, "--workers", 2, "--servers", 3, "--step-rows", 20]
rig.start("train", *options, "--out", "urgent", "--priority", 9)
urgent = chains.await_training(store)["job"]
if not rig.CONTROL:
    rig.start("train", *options, "--out", "other")
    chains.await_training(store, "the other job", lambda now: now["job"] != urgent)
time.sleep(5)

resize = rig.attempt("resize", urgent, "--store", store, "--servers", 5, seconds=60)
if resize.code is not None:
    rig.conclude(False, f"resize exited {resize.code}: {rig.last_line(resize.out or resize.err)}")
wish = chains.status(store, urgent).get("resize")
lent = sum(a["job"] == urgent and a["roles"] == ["server"] for a in rig.ask("agents", store))
rig.conclude(
    True, f"resize has not returned in 60 s. Status has {wish}; the job is lent {lent} of 8"
)
