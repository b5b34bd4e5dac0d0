#!/usr/bin/python3
"""One of two zones is cut off for a few seconds. Every replica moves to the other zone, and none goes back, so that zone's loss then stops the job.

--control: no cut. Needs root, for private namespaces.
"""

import sys
import time

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["server"] * 6 + ["master,worker"], worker, boot=False)
zone = {box.ip: "ab"[i % 2] for i, box in enumerate(cluster.boxes[:6])}
for box in cluster.boxes:
    box.words[2:2] = ["--domain", zone.get(box.ip, "c")]
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 7, "--out", folder / "model"
)


def zones():
    status = cluster.status()
    whole = status and status["degraded_shards"] == 0 and all(s["host"] for s in status["servers"])
    return "".join(sorted(zone[s["host"]] for s in status["servers"])) if whole else ""


if rig.seconds_until_all_advance(cluster.status, 60) is None or len(set(before := zones())) < 2:
    rig.give_up("the job did not start in two zones")
if "--control" not in sys.argv:
    away = [box for box in cluster.boxes if zone.get(box.ip) == min(before, key=before.count)]
    rest = [box for box in cluster.boxes + cluster.etcds if box not in away]
    mend = cluster.cut([(a, b) for a in away for b in rest] + [(b, a) for a in away for b in rest])
    if not rig.wait_for(lambda: len(set(zones())) == 1, 40, 0.3):
        rig.give_up("nothing moved")
    mend()
    time.sleep(1)
regained = rig.wait_for(lambda: len(set(zones())) == 2, 90, 1)
rig.conclude(
    not regained,
    f"the replicas' zones were {before}, and in the end are {zones()}; replaced: {rig.replacements(cluster.status())}",
)
