#!/usr/bin/python3
"""With a large --staleness, a worker that has lost its link to one server is not replaced for as long as the other tasks keep that server busy.

--control: the default staleness. Needs root, etcd and nft.
"""

import sys
import time

import rig

folder, staleness = rig.begin(170), 3 if "--control" in sys.argv else 10000
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder, ["master"] + ["server"] * 3 + ["worker"] * 4, worker, agent_options=("--cores", 1)
)
job = cluster.start(
    "run",
    toml,
    "--workers",
    3,
    "--servers",
    3,
    "--staleness",
    staleness,
    "--agents",
    8,
    "--out",
    folder / "model",
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 100 and s, 40
) or rig.give_up("the job did not start")
ends = cluster.box_at(status["tasks"][0]["host"]), cluster.box_at(status["servers"][0]["host"])
cluster.cut([ends, ends[::-1]])
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 75, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None or took > 30,
    f"staleness {staleness}: task 0 {'stood still for 77 s' if took is None else f'had gone on by {took + 2:.0f} s'}; steps {rig.steps_of(status)}; "
    f"replaced: {rig.replacements(status)}; status says {status['explanation']!r}",
)
