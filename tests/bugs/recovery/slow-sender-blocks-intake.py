#!/usr/bin/python3
"""One of three workers sends a step of 69 MB for each shard over a link of 3.5 MB/s. The other two have quick links,
steps of 0.5 MB for each shard and a staleness bound of 100,000, so nothing obliges them to wait. They must not stand still for 30 s.

--control: that link is quick too. Needs root, etcd and tc.
"""

import sys
import time

import rig

WORKER = """
import os, time, numpy as np, nightjar
work = os.environ["WORK"]
task = nightjar.join()
few = task.route(0, np.arange(1000, dtype=np.uint64))
while True:
    if os.environ["BOX"] == "box3" and os.path.exists(work + "/go"):
        task.push(task.route(0, np.arange(144000, dtype=np.uint64)), np.ones((144000, 240), np.float32))
        os.rename(work + "/go", work + "/gone")
    else:
        task.push(few, np.ones((1000, 240), np.float32))
    task.wait_until_saved(task.commit())
    open(f"{work}/saved-{os.environ['BOX']}", "w").close()
    time.sleep(0.3)
"""

folder, control = rig.begin(150), "--control" in sys.argv
(folder / "worker.py").write_text(WORKER)
(folder / "job.toml").write_text('[[matrix]]\nname = "m"\nsize = 144000\nwidth = 240\n')
roles = ["master", "server", "server"] + ["worker"] * 3
cluster = rig.Machines(folder, roles, ["/usr/bin/python3", folder / "worker.py"])
if not control:
    shaping = "tc qdisc add dev eth0 root tbf rate 28mbit burst 128k latency 30ms"
    rig.call(*cluster.boxes[3].inside, *shaping.split())
shape = "--agents 6 --servers 2 --workers 3 --staleness 100000".split()
cluster.start("run", folder / "job.toml", *shape, "--out", folder / "model")
marks = [folder / f"saved-box{n}" for n in (3, 4, 5)]
rig.wait_for(lambda: all(m.exists() for m in marks), 60) or rig.give_up("the job did not start")
(folder / "go").touch()
rig.wait_for((folder / "gone").exists, 20) or rig.give_up("the large step was not made")
began, longest = rig.clock(), 0
while rig.clock() < began + 38:
    longest = max(longest, *(time.time() - m.stat().st_mtime for m in marks[1:]))
    time.sleep(0.2)
status = cluster.status() or {}
rig.conclude(
    longest >= 30,
    f"the workers with quick links saved nothing for {longest:.0f} s; replaced: {rig.replacements(status)}; status says {status.get('explanation')!r}",
)
