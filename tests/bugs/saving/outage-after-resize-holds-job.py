#!/usr/bin/python3
"""Storage becomes unreachable just as a resize has written its save point. All of the old job's
replicas are still on their disks, so it must go on (resize.md, "When something goes wrong").

In the control the outage begins a moment sooner, with the manifest's write.
"""

import rig
from rig import chains

rig.begin(240)
rig.apply_brake()
storage, began = rig.S3(), []


def fail_from_manifest_on(request, serve):
    is_manifest = ".manifest" in request.path
    if is_manifest and rig.CONTROL:
        began.append(rig.clock())
    if began:
        return storage.error(503, "ServiceUnavailable")
    reply = serve()
    if is_manifest and request.command == "GET":  # The old master checks what it has written.
        began.append(rig.clock())
    return reply


storage.hook = fail_from_manifest_on
store = rig.Etcd().url
rig.agents(store, 3)
options = ["--store", store, "--workers", 2, "--servers", 3, "--step-rows", 20]
options += ["--save-every", "never", "--out", "s3://bucket/model"]
job = rig.start("train", *chains.write_night(200_000), *options)
chains.await_training(store)
resize = rig.start("resize", "--store", store, "--servers", 6)
rig.until(lambda: began, 40, "the resize's manifest")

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
