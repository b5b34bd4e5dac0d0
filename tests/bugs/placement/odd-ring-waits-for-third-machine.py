#!/usr/bin/python3
"""Three servers with --replicas 2 lose one of their three machines. The other two could hold two replicas of every
shard, but the job stands still until there is a third.

--control: the same machines and loss with two servers. Needs root and etcd.
"""

import sys
import time

import rig

folder, servers = rig.begin(120), 2 if "--control" in sys.argv else 3
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
size = ["--workers", 1, "--servers", servers, "--replicas", 2, "--agents", 4]
cluster.start("run", toml, *size, "--out", folder / "model")
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40, 0.3
) or rig.give_up("the job did not start")
cluster.box_at(status["servers"][0]["host"]).crash()
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 30, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{servers} servers on two machines {'stood still for 30 s' if took is None else 'went on'}; "
    f"the job is {status['state']}: {status['explanation']!r}",
)
