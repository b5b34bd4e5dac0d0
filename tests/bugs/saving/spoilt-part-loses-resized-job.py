#!/usr/bin/python3
"""Storage takes one part of a resize's save point without an error, but stores a wrong byte in it.

The job has no other save point. It must find the damage before it ends, and try again, so that the
resize succeeds and nothing is trained again. In the control no byte is spoilt.
"""

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
storage, spoilt = rig.S3(), []


def spoil_one_part(request, serve):
    if request.command == "PUT" and "-shard1-part.snapshot" in request.path and not spoilt:
        spoilt.append(request.path)
        body = bytearray(request.body)
        body[len(body) // 2] ^= 1
        request.body = bytes(body)
    return serve()


if not rig.CONTROL:
    storage.hook = spoil_one_part
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
rig.agents(store, 3, "--roles", "server", prefix="machine")
options = ["--store", store, "--agents", 4, "--workers", 2, "--step-rows", 20]
options += ["--save-every", "never", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(300_000), *options)
before = chains.await_training(store, "training", lambda now: now["rows_trained"] > 2000)

resize = rig.attempt("resize", "--store", store, "--servers", 6, seconds=60)
if not rig.CONTROL and not spoilt:
    rig.give_up("no part was uploaded")
rig.release_brake()
code = job.wait(90)
again = chains.rows_trained_again(job)
rig.conclude(
    again > 0 or resize.code != 0 or code != 0,
    f"status had {before['rows_trained']} rows; resize exited {resize.code} and train {code}, and "
    f"{again} rows were trained again: {chains.last_continuation(job)}",
)
