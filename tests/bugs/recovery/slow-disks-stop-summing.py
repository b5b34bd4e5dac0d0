#!/usr/bin/python3
"""The disks write 2 MB/s, and 24 workers push the same 2 MB. Summed, their steps take a few seconds to write.
A primary with a slow disk must not seal its entries so early that few steps are summed.

Kind: stall
--control: the disks stay quick. Needs root and etcd.
"""

import itertools
import time

import rig

WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
times = open(os.environ["WORK"] + f"/times-{task.id}", "a", buffering=1)
few, every = (task.route(0, numpy.arange(rows)) for rows in (12, 1000))
while True:
    task.pull([few]).wait()
    task.push(every, numpy.random.rand(1000, 500))
    task.commit()
    print(time.monotonic(), file=times)
    time.sleep(0.3)
"""

folder = rig.begin(400)
rig.write("job.toml", '[[matrix]]\nname = "w"\nsize = 1000\nwidth = 500\n')
rig.write("worker.py", WORKER)
worker = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker, boot=False)
(folder / "orders").mkdir()
for box in cluster.boxes:
    if box.role == "server":
        box.env = {
            "LD_PRELOAD": rig.BUILD + "/libbad_disk.so",
            "NIGHTJAR_BAD_DISK": f"{folder}/orders",
        }
    box.boot()
shape = "--agents 4 --servers 3 --workers 24 --staleness 16".split()
cluster.start("run", "job.toml", *shape, "--out", folder / "model")
cluster.await_steps(10)
if not rig.CONTROL:
    rig.write("orders/bytes-per-second", "2000000")
began = time.monotonic()
time.sleep(30 if rig.CONTROL else 90)
steps = [
    [at for at in map(float, file.read_text().split()) if at > began]
    for file in folder.glob("times-*")
]
ended = time.monotonic()
longest = max(b - a for times in steps for a, b in itertools.pairwise([began, *times, ended]))
replaced = rig.replacements(cluster.status())
rig.conclude(
    longest > 30 or sum(map(len, steps)) < 900,
    f"{sum(map(len, steps))} steps, and a stall of {longest:.0f} s; replaced: {replaced}",
)
