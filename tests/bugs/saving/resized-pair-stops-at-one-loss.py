#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""HANG: a job that was resized from two servers to three stops for good when one machine is lost.

A job starts with default options on two machines for servers, so it has two servers and two
replicas. A third machine comes, and `nightjar resize --servers 3` succeeds. Then one of the three
machines is lost. The two that are left have room for everything, but no task ever advances again,
and no continuation starts. A job that is submitted with `--servers 3 --replicas 2` to the same three
machines goes on within seconds of the same loss, which is the control.

It breaks the fifth promise, whose condition is only that each shard has room for two replicas. It
also breaks docs/reference/liveness.md: "After losses, a ring goes on with any two machines that
have room", and any job with two replicas and more than two servers is spread.

The cause: CanSpreadReplicas in src/cli/submit/offer.cc never lets a job with two replicas and more
than two servers be a ring, because a lost server of such a ring needs a machine apart from both its
neighbours. But the layout is chosen once, at submission. WithServers in
src/core/table/snapshot_chunk.h changes only the number, so a resize, or a job that grows by itself,
makes the very ring that `train` avoids.

The cure that I would try is to choose the layout again for the new number, and to keep it in the
save point beside that number.
"""

import time

import rig
from rig import chains

ROWS = 300_000
rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
machines = rig.agents(store, 3 if rig.CONTROL else 2, "--roles", "server", prefix="first")
shape = ["--servers", 3, "--replicas", 2] if rig.CONTROL else []
options = ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 20]
job = rig.start("train", *chains.write_night(ROWS), *options, *shape)
chains.await_training(store)

if not rig.CONTROL:
    machines += rig.agents(store, 1, "--roles", "server", prefix="later")
    resize = rig.run("resize", "--store", store, "--servers", 3)
    if resize.code != 0:
        rig.conclude(False, f"the resize was refused: {resize.last}")
chains.await_training(store, "three shards", lambda now: len(now["shards"]) == 3)
time.sleep(3)

chains.power_off(machines[-1])
time.sleep(3)
took = rig.seconds_until_all_advance(lambda: chains.status(store), 80)
if took is None:
    why = chains.status(store).get("explanation")
    rig.conclude(True, f"no task advanced in 80 s after one of three machines was lost: {why}")
rig.release_brake()
exact = job.wait(90) == 0 and chains.holds_each_row_once("model", ROWS)
rig.conclude(not exact, f"the job went on after {took + 3:.0f} s; each row once: {exact}")
