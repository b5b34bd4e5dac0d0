#!/usr/bin/python3
"""A worker reads back ten steps that the store has not heard of. Then the power fails, two disks go back to before
those steps, and the third stays away. No program can tell that from a power cut before those steps
(journal/losses-beyond-one-fault.md), so the job takes them again. Its model must hold each step once, also when the
third disk returns with the first version of them.

--control: the disks stay as they are, and then no step may be lost. Needs root and etcd.
"""

import shutil
import signal

import rig

# It takes 20 steps, 10 more once the file `more` is there, and the last 10 at `end`. It notes the count that it reads before each.
WORKER = """
import pathlib, os, time, numpy, nightjar
folder, task = pathlib.Path(os.environ["WORK"]), nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while not task.retired and task.step < 40:
    (counts,) = task.pull([keys]).wait()
    with open(folder / "seen", "a") as seen:
        print(int(counts.min()), file=seen)
    while task.step >= (30 if (folder / "more").exists() else 20) and not (folder / "end").exists():
        time.sleep(0.005)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
task.finish()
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
after = rig.until(seen, 60, "a read")
cluster.boxes[3].boot()


def has_judged_third_disk():
    now = cluster.status()
    return now and (now["degraded_shards"] == 0 or "that the primary lacks" in str(now["timeline"]))


rig.until(has_judged_third_disk, 60, "the third disk")
rig.write("end", "")
rig.until(lambda: rig.report("model"), 60, "the model")
counts = [int(line.split("\t")[2]) for line in rig.must("dump", "model").out.splitlines()]
rig.conclude(
    counts != [40] * 64 or (rig.CONTROL and after[0] < 29),
    f"the worker had read 30, and then read {after[0]}; after 40 steps the counts are {set(counts)}",
)
