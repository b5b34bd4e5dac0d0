#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A worker reads back ten steps that the store has not heard of. Then the power fails, two disks go back to before
those steps, and the third stays away. The job may wait, but must not go on without them.

--control: the disks stay as they are. Needs root and etcd.
"""

import shutil
import signal

import rig

# It takes 20 steps, and 10 more once the file `more` is there. It notes the count that it reads before each.
WORKER = """
import pathlib, os, time, numpy, nightjar
folder, task = pathlib.Path(os.environ["WORK"]), nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while True:
    (counts,) = task.pull([keys]).wait()
    with open(folder / "seen", "a") as seen:
        print(int(counts.min()), file=seen)
    while task.step >= (30 if (folder / "more").exists() else 20):
        time.sleep(0.005)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
"""

folder = rig.begin(120)
toml, worker = rig.ticking_job(folder)
rig.write(worker[1], WORKER)
rig.write("seen", "")


def seen():
    return [int(count) for count in (folder / "seen").read_text().split()]


cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
options = ["--workers=1", "--servers=3", "--agents=4", "--staleness=0", "--step-timeout=60s"]
cluster.start("run", toml, *options, "--out", folder / "model")
rig.until(lambda: 20 in seen(), 60, "20 steps")
returning, etcd = cluster.boxes[1:3], cluster.etcds[0].pids()
for box in returning:
    shutil.copytree(box.state / "servers", box.state.with_suffix(".old"))
rig.signal_all(etcd, signal.SIGSTOP)
rig.write("more", "")
rig.until(lambda: 30 in seen(), 30, "30 steps")
cluster.crash(cluster.boxes)
rig.signal_all(etcd, signal.SIGCONT)
for box in [] if rig.CONTROL else returning:
    shutil.rmtree(box.state / "servers")
    box.state.with_suffix(".old").rename(box.state / "servers")
rig.write("seen", "")
for box in cluster.boxes[:3]:
    box.boot()
after = rig.wait_for(seen, 60)
rig.conclude(bool(after) and after[0] < 29, f"the worker had read 30, and now reads {after[:1]}")
