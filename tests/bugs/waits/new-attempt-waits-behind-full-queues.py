#!/usr/bin/python3
"""After one worker is killed, its task stands still for nearly a minute, while the other tasks go on.

Four workers push 1 MB a step to an embedding table, and never pull, like the worker in client.md.
Each machine sends at 20 Mbit/s. That carries a step of every worker, with its copies, in about 1 s,
and the manual asks only for 12 s. Disks are quick. The pushes keep 32 MiB uncommitted at each primary,
which takes 27 s to replicate. The lost task's fence waits behind that queue, its successor's Hello waits
behind the next one, and its first step behind a third. With steps of 3 MB, the stall was 8 s at
200 Mbit/s and 15 s at 100.

Kind: hang
--control: no worker is killed. Needs root, etcd and tc.
"""

import signal
import time

import rig

WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(1000, dtype=numpy.uint64))
while not task.retired and (task.redo(task.step) or not os.path.exists(os.environ["WORK"] + "/end")):
    time.sleep(0.03)
    task.push(keys, numpy.ones((1000, 256), numpy.float32))
    task.commit()
task.finish()
"""

folder = rig.begin(280)
rig.write("job.toml", '[[matrix]]\nname = "w"\nwidth = 256\nrule = "rowwise-adagrad"\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master"] + ["worker"] * 4 + ["server"] * 3, worker)
for box in cluster.boxes:
    limit = ["tbf", "rate", "20mbit", "burst", "128kb", "latency", "30ms"]
    rig.call(*box.inside, "tc", "qdisc", "add", "dev", "eth0", "root", *limit)
shape = ["--workers", 4, "--servers", 3, "--agents", 8]
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")


def trained():
    now = cluster.status()
    return now and now["tasks"] and min(rig.steps_of(now)) > 20 and now


status = rig.until(trained, 120, "training", every=0.5)
if not rig.CONTROL:
    rig.signal_all([status["tasks"][0]["pid"]], signal.SIGKILL)

# A stall is timed from the end of the first status that shows a clock to the start of the last.
seen, longest, stop = {}, [0] * 4, rig.clock() + 65
while (asked := rig.clock()) < stop:
    if now := cluster.status():
        status = now
        for task, steps in enumerate(rig.steps_of(now)):
            if seen.get(task, [None])[0] != steps:
                seen[task] = steps, rig.clock()
            longest[task] = max(longest[task], round(asked - seen[task][1]))
    time.sleep(0.5)
rig.conclude(
    max(longest) > 32,
    f"the tasks stood still for up to {longest} s; replaced: {rig.replacements(status)}",
)
