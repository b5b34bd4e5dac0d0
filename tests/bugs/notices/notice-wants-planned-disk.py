#!/usr/bin/python3
"""A job has two rings on six machines, and its table is still nearly empty. No disk has room for
two servers of the planned size. One ring gets notice, and its few megabytes must move to the other
ring's machines.

--control: the disks have room for two servers of the planned size. Needs root and etcd.
"""

import shutil
import signal
import time

import rig

folder = rig.begin(150)
toml, worker = rig.ticking_job(folder)
toml.write_text(
    toml.read_text() + '[[matrix]]\nname = "big"\nrule = "count"\nsize = 1000000\nwidth = 32\n'
)
roles, options = (
    ["master,worker"] + ["server"] * 6,
    ["--cores", 4, "--spares", 0, "--drain-seconds", 18],
)
cluster = rig.Machines(folder, roles, worker, agent_options=options, boot=False)
for box in cluster.boxes:
    box.state.mkdir()
    rig.call(
        "mount", "-t", "tmpfs", "-o", f"size={1400 if rig.CONTROL else 1150}m", "disk", box.state
    )
    box.boot()
cluster.start("run", toml, "--workers", 1, "--servers", 6, "--agents", 7, "--out", folder / "model")
cluster.await_steps(200)
before = rig.until(
    lambda: (s := cluster.status()) and not s["degraded_shards"] and s, 30, "whole shards"
)
ring = [cluster.box_at(before["servers"][id]["host"]) for id in before["shards"][0]["in_sync"]]
held = max(shutil.disk_usage(box.state).used for box in ring)
free = min(shutil.disk_usage(box.state).free for box in cluster.boxes[1:] if box not in ring)
rig.signal_all([box.child.pid for box in ring], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in ring), 20)
cluster.crash(ring)
time.sleep(3)
took = rig.seconds_until_all_advance(cluster.status, 32, by=20)
now = rig.until(cluster.status, 10, "the status")
rig.conclude(
    took is None,
    f"each machine with notice held {held / 1e6:.0f} MB, and each other had {free / 1e6:.0f} MB free; "
    f"replaced: {rig.replacements(now)}; the job is {now['state']}: {now['explanation']!r}",
)
