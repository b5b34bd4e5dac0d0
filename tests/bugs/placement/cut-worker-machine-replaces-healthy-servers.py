#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""The only machine for workers loses its links to all servers for a while.

The master replaces a healthy server as `unreachable`, and then each of its successors.

Kind: needless replacement
--control: no link is cut. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * 7, worker)
shape = "--workers 2 --servers 3 --agents 9".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
far, others = cluster.boxes[1], [] if rig.CONTROL else cluster.boxes[2:]
mend = cluster.cut([pair for box in others for pair in ((far, box), (box, far))])
time.sleep(55)
mend()
replaced = [each for each in rig.replacements(cluster.status()) if each.startswith("server")]
rig.conclude(bool(replaced), f"servers replaced: {replaced}")
