#!/usr/bin/python3
"""Storage works, but takes 40 s for a save point. A loss must still redo under three minutes, so the
newest save point may never be that old. --save-every only brings the first one forward.

--control: storage is quick. Needs root and etcd.
"""

import time

import rig
from rig import chains

folder = rig.begin(330)
storage, store = rig.S3(), rig.Etcd().url
toml, worker = rig.ticking_job(folder)


def slowly(request, serve):
    if request.command == "PUT" and "-part.snapshot" in request.path and not rig.CONTROL:
        time.sleep(40)
    return serve()


def newest():
    return chains.status(store).get("save_point")


storage.hook = slowly
rig.agents(store, 3, "--", *worker)
options = ["--workers", 1, "--servers", 3, "--give-up-after", "60s", "--save-every", "1s"]
rig.start("run", toml, *options, "--agents", 3, "--store", store, "--out", "s3://bucket/model")
first = rig.until(newest, 90, "a save point", 1)
left = 180 - first["age_seconds"]
has_next = rig.wait_for(lambda: (newest() or first)["number"] > first["number"], left, 2)
rig.conclude(not has_next, f"save point {first} was followed by {newest()}")
