#!/usr/bin/python3
"""Storage takes 20 s to answer a read of a save point's manifest. A job on three agents is resized.

The resized job must go on once the manifest has come. Each master used to be replaced before it had
its answer.

--control: the read is quick.
"""

import time

import rig
from rig import chains

rig.begin(300)
rig.apply_brake()
storage, reads = rig.S3(), []


def delay_manifest(request, serve):
    if request.command == "GET" and "-save" in request.path and "-shard" not in request.path:
        reads.append(rig.clock())
        time.sleep(0 if rig.CONTROL or len(reads) == 1 else 20)  # The first checks the write.
    return serve()


storage.hook = delay_manifest
store = rig.Etcd().url
rig.agents(store, 3)
options = ["--store", store, "--agents", 3, "--workers", 2, "--step-rows", 20]
options += ["--save-every", "never", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(300_000), *options)
before = chains.await_training(store, "training", lambda now: now["rows_trained"] > 2000)
rig.start("resize", "--store", store, "--servers", 6)
rig.until(lambda: reads, 60, "the resize")


def trains():
    now = chains.status(store)
    return now.get("state") == "running" and now["job"] != before["job"]


went_on = rig.wait_for(trains, 120, 0.5)
rig.conclude(
    not went_on,
    f"{rig.clock() - reads[0]:.0f} s after the first of {len(reads)} reads of the manifest, the "
    f"resized job trains: {went_on}. train said: {job.last}",
)
