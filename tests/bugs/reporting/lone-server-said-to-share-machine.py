#!/usr/bin/python3
"""After a power cut, one of two servers' machines stays away. Status then says that the other
server "shares that machine with another copy, until one is free", though it is alone there.

Kind: wrong answer
--control: the master's machine keeps its power. Needs root and etcd.
"""

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker", "server", "server"], worker)
cluster.start("run", toml, "--workers", 2, "--servers", 2, "--agents", 3, "--out", folder / "model")
cluster.await_steps(50)
master, back, lost = cluster.boxes
cluster.cut([(lost, box) for box in cluster.boxes])
cluster.crash([back, lost] if rig.CONTROL else cluster.boxes)
master.boot()
back.boot()


def shortages():
    """Once the server that is back has reported, and the master waits only for the other."""
    now = cluster.status()
    if not now or "waits for a second" not in now["explanation"]:
        return None
    said = now["short_shards"]
    return not any("is starting" in line or "being replaced" in line for line in said) and said


rig.until(shortages, 90, "the wait for the lost machine", every=0.5)
is_false = rig.wait_for(lambda: "shares that machine" in str(shortages()), 5, 0.5)
rig.conclude(is_false, f"status says: {shortages()}")
