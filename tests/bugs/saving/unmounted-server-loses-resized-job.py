#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS: a resize throws away all training if one server's machine lacks the mount of --out.

A job trains on three machines for servers, and makes a save point each second. One machine has come
up without the shared mount, so it sees an empty folder there. Nothing fails, and status names one
save point after another. `nightjar resize` then ends the job and deletes its nine sound replicas.
The new servers cannot find one part, because its primary wrote it to its own disk, under the mount
point. Each earlier save point lacks that part too. So all are dropped, and the job starts again
from its first row. The control has the mount everywhere, and trains nothing again.

It breaks the first promise, since acknowledged updates are lost although no process or disk has
failed. It also breaks docs/reference/resize.md ("nothing is trained again"), and
docs/reference/save-points.md, by which no save point is dropped because a machine lacks the mount.
Without the resize, such a job loses nothing: its export fails, and it resumes once the mount is
there. A job that grows by itself takes the same path with no command at all.

The cause: CreateSavePart in src/registry/model_io/save_points.cc creates the missing folders and
reports success, without asking whether this machine sees the job's --out. Cuts::WriteManifest in
src/core/master/safety/cuts.cc then names the save point and calls Resizer::Complete on the word of
the primaries. Only GiveUp looks for a save point's files first, and a resize bypasses it.

The cure that I would try is to call CheckOutKnowsJob before a part or a manifest is written, and to
have the master find every part, with its size, before it names any save point.
"""

import os
import time

import rig
from rig import chains

ROWS = 300_000
rig.begin(200)
rig.apply_brake()
os.mkdir("share")
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
rig.agents(store, 2, "--roles", "server", prefix="mounted")
chains.agent_without(None if rig.CONTROL else "share", store, "third", "--roles", "server")
options = ["--store", store, "--agents", 4, "--workers", 2, "--step-rows", 20, "--save-every", "1s"]
job = rig.start("train", *chains.write_night(ROWS), "--out", "share/model", *options)
before = chains.await_training(store, "ten seconds of training", lambda now: now["seconds"] > 10)

resize = rig.attempt("resize", "--store", store, "--servers", 6, seconds=45)
time.sleep(5)
again = chains.rows_trained_again(job)
saved = before["save_point"] and before["save_point"]["rows"]
rig.conclude(
    again > 0,
    f"status had {before['rows_trained']} rows, and {saved} in a save point; resize exited "
    f"{resize.code}, and {again} rows are trained again: {chains.last_continuation(job)}",
)
