#!/usr/bin/python3
"""The only machine for workers loses its links to the servers' rack, which has one idle machine.

The master tries a server there, in vain. It must not then wait five minutes, while machines that the
worker reaches are idle.

Kind: hang
--control: the rack has no idle machine. Needs root and etcd.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
size = 3 if rig.CONTROL else 4
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * (size + 3), worker, boot=False)
first, outside = cluster.boxes[:-3], cluster.boxes[-3:]
for box in first:
    box.boot()
shape = ["--workers", 1, "--servers", 3, "--agents", len(first)]
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
far = first[1]
cluster.cut([pair for box in first[2:] for pair in ((far, box), (box, far))])
awaited = "worker" if rig.CONTROL else "server"
rig.until(
    lambda: any(each.startswith(awaited) for each in rig.replacements(cluster.status())),
    60,
    "a replacement",
    0.5,
)
for box in outside:
    box.boot()
took = rig.seconds_until_all_advance(cluster.status, 120)
rig.conclude(
    took is None,
    f"the job {'stood still for 120 s' if took is None else f'went on after {took:.0f} s'}; "
    f"replaced: {rig.replacements(cluster.status())}",
)
