#!/usr/bin/python3
"""Storage becomes unreachable once the master of a resized job has read its manifest, and before the
servers have read their parts. The old job must go on. In the control storage stays up.
"""

import rig
from rig import chains

rig.begin(240)
rig.apply_brake()
storage, began, manifests = rig.S3(), [], []


def fail_from_first_load_on(request, serve):
    if ".manifest" in request.path:
        manifests.append(request.path)
    elif manifests and request.command == "GET" and "-part.snapshot" in request.path:
        began.append(rig.clock())
    return storage.error(503, "ServiceUnavailable") if began and not rig.CONTROL else serve()


storage.hook = fail_from_first_load_on
store = rig.Etcd().url
rig.agents(store, 3)
options = ["--store", store, "--workers", 2, "--servers", 3, "--step-rows", 20]
options += ["--save-every", "never", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(200_000), *options)
chains.await_training(store)
resize = rig.start("resize", "--store", store, "--servers", 6)
rig.until(lambda: began, 40, "the loading")

counts = set()


def trains():
    counts.add(chains.status(store).get("rows_trained", 0))
    return len(counts) > 5


goes_on = rig.wait_for(trains, 70, 0.5)
said = rig.attempt("status", "--store", store).text.strip().splitlines()
rig.conclude(
    not goes_on,
    f"{rig.clock() - began[0]:.0f} s into the outage, the job "
    f"{'trains' if goes_on else 'has not trained a row'}. status: {said[:2]}; resize: {resize.last}",
)
