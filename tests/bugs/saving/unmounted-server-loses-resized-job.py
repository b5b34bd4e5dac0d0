#!/usr/bin/python3
"""One of three machines for servers has come up without the mount of --out, and sees an empty folder.

The job must make save points all the same, and `nightjar resize` must succeed with nothing trained
again. The model must then hold each row once. The control has the mount everywhere.
"""

import os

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
rig.release_brake()
exact = job.wait(90) == 0 and chains.holds_each_row_once("share/model", ROWS)
again = chains.rows_trained_again(job)
saved = before["save_point"] and before["save_point"]["rows"]
rig.conclude(
    again > 0 or not saved or resize.code != 0 or not exact,
    f"status had {before['rows_trained']} rows, and {saved} in a save point; resize exited "
    f"{resize.code}, and {again} rows are trained again; each row once: {exact}. {chains.last_continuation(job)}",
)
