#!/usr/bin/python3
"""With two replicas, a drained agent with 120 s of notice leaves at once, before its successor has the shard. One lost machine then ends the job.

--control: no drain. --wait: until the job fails.
Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder = rig.begin(450)
toml, worker = rig.ticking_job(folder)
toml.write_text(
    toml.read_text() + '[[matrix]]\nname = "big"\nrule = "count"\nsize = 100000\nwidth = 32\n'
)
FILL = """    if task.step == 0:
        values = numpy.random.default_rng(1).integers(1, 1 << 60, (100000, 32))
        task.push(task.route(1, numpy.arange(100000, dtype=numpy.uint64)), values)
    task.commit()"""
program = folder / "worker.py"
program.write_text(program.read_text().replace("    task.commit()", FILL))
cluster = rig.Machines(
    folder,
    ["master"] + ["server"] * 5 + ["worker"],
    worker,
    agent_options=("--cores", 4, "--spares", 0, "--drain-seconds", 120),
)
job = cluster.start(
    *("run", toml, "--workers", 1, "--servers", 2, "--replicas", 2),
    *("--agents", len(cluster.boxes), "--out", folder / "model"),
)


def whole():
    status = cluster.status()
    started = status and status["tasks"] and min(rig.steps_of(status)) > 60
    return started and status["degraded_shards"] == 0 and status


status = rig.wait_for(whole, 60, 0.3) or rig.give_up("the job did not start")
drained, other = (
    cluster.box_at(status["servers"][i]["host"]) for i in status["shards"][0]["in_sync"]
)
free = [box for box in cluster.boxes[1:6] if box not in (drained, other)]
# Copying 25 MB then takes as long as a real shard does on a real link.
SLOW = "table ip s { chain i { type filter hook input priority 1; ip length > 1000 limit rate over 1 mbytes/second drop; }; }\n"
for box in free:
    rig.call(*box.inside, "nft", "-f", "-", text=SLOW)
if "--control" not in sys.argv:
    rig.signal_all(drained.pids()[:1], signal.SIGTERM)
time.sleep(4)
print(f"after 4 s the first agent {'runs' if drained.running() else 'has exited'}", flush=True)
rig.signal_all(other.pids(), signal.SIGSTOP)
other.crash()
for box in free:
    box.refilter()
took = rig.seconds_until_all_advance(cluster.status, 330 if "--wait" in sys.argv else 30, by=60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the other machine is lost; the task {'stands still' if took is None else 'went on'}; "
    f"the job is {status['state']}: {status['explanation']!r}",
)
