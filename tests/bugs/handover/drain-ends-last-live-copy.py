#!/usr/bin/python3
"""Both backups of a shard vanish, and 0.2 s later its primary's agent is told to drain. The master ends the one live copy.

--control: the drain begins 3 s later. --wait: until the job fails. Needs root and etcd.
"""

import signal
import sys
import time

import rig

patience = 330 if "--wait" in sys.argv else 35
folder = rig.begin(patience + 100)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] + ["server"] * 12 + ["worker"], worker)
job = cluster.start(
    "run",
    toml,
    "--workers",
    2,
    "--servers",
    3,
    "--agents",
    len(cluster.boxes),
    "--out",
    folder / "model",
)
status = rig.wait_for(
    lambda: (
        (s := cluster.status())
        and s["tasks"]
        and min(rig.steps_of(s)) > 100
        and not s["degraded_shards"]
        and s
    ),
    40,
    0.3,
)
status or rig.give_up("the job did not start")
shard = status["shards"][0]
homes = {i: cluster.box_at(status["servers"][i]["host"]) for i in shard["in_sync"]}
primary = homes.pop(shard["primary"])
rig.call("ip", "-b", "-", text="".join(f"link set p{box.number} down\n" for box in homes.values()))
time.sleep(
    3
    if "--control" in sys.argv
    else float(sys.argv[sys.argv.index("--gap") + 1])
    if "--gap" in sys.argv
    else 0.2
)
primary.child.send_signal(signal.SIGTERM)
began = rig.clock()
rig.wait_for(lambda: not primary.running(), 60) or rig.give_up("the agent did not exit")
drained = rig.clock() - began
primary.boot()  # With its disk, as after a reboot.
took = rig.seconds_until_all_advance(cluster.status, patience, by=60)
last = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the agent exited after {drained:.1f} s and came back; the tasks {'stand still' if took is None else 'went on'} at {rig.steps_of(last)}; "
    f"shard 0 has {last['shards'][0]['in_sync']} in sync; the job is {last['state']}: {last['explanation']!r}; replaced {rig.replacements(last)}",
)
