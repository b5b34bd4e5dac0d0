#!/usr/bin/python3
"""The machines of all a job's servers get SIGTERM together, beside four free ones. With two replicas nothing is moved, and the job is lost.

--control: three servers, whose three machines are all drained. Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder, servers = rig.begin(170), 3 if "--control" in sys.argv else 2
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * (servers + 4), worker)
job = cluster.start(
    "run",
    toml,
    "--workers",
    2,
    "--servers",
    servers,
    "--agents",
    servers + 4,
    "--out",
    folder / "model",
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50 and s, 50
) or rig.give_up("the job did not start")
leaving = [cluster.box_at(server["host"]) for server in status["servers"]]
began = rig.clock()
rig.signal_all([box.child.pid for box in leaving], signal.SIGTERM)
rig.wait_for(lambda: not any(box.running() for box in leaving), 40) or rig.give_up(
    "the agents did not exit"
)
left = rig.clock() - began
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 50, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{servers} machines were drained in {left:.0f} s; then the tasks {'stood still for 50 s' if took is None else 'went on'}; "
    f"replaced: {rig.replacements(status)}; status says {status['explanation']!r}",
)
