#!/usr/bin/python3
"""One machine's link falls to 100 Mbit/s while its 32 workers pull 38 MB each, and a worker on
another machine stands still for over 30 s.

That worker has a quick link, pulls of 2 MB and a staleness bound of 100,000. But its read waits
in one queue with the slow ones, of which only eight are answered at a time.

Kind: stall
--control: only two of the 32 pull so much. Needs root, etcd and tc.
"""

import glob
import os

import rig

SLOW = 32
WORKER = f"""
import os, time, numpy, nightjar
os.chdir(os.environ["WORK"])
box, task = os.environ["BOX"], nightjar.join()
one, few, many = (task.route(0, 2 * numpy.arange(rows)) for rows in (1, 2000, 40000))
while True:
    is_large = os.path.exists("go") and task.id < {2 if rig.CONTROL else 99}
    task.pull([few if box == "box4" else many if is_large else one]).wait()
    task.push(one, numpy.ones((1, 240)))
    task.commit()
    with open(f"steps-{{box}}-{{task.id}}", "a") as file:
        file.write(".")
    time.sleep(0.5)
"""


def quick_steps():
    return sum(map(os.path.getsize, glob.glob("steps-box4-*")))


folder = rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", '[[matrix]]\nname = "m"\nsize = 80000\nwidth = 240\n')
program = ["/usr/bin/python3", folder / "worker.py"]
roles = ["master", "server", "server", "worker", "worker"]
cluster = rig.Machines(folder, roles, program, boot=False)
for box, cores in zip(cluster.boxes, (4, 4, 4, SLOW, 1), strict=True):
    box.words[box.words.index("--cores") + 1] = cores
    box.boot()
shape = f"--agents 5 --servers 2 --workers {SLOW + 1} --staleness 100000".split()
cluster.start("run", "job.toml", *shape, "--out", folder / "model")
rig.until(lambda: len(glob.glob("steps-*")) > SLOW and quick_steps(), 200, "training", every=0.3)
link = f"p{cluster.boxes[3].number}"
rig.call(*f"tc qdisc add dev {link} root tbf rate 100mbit burst 128k latency 30ms".split())
rig.write("go", "")
began, longest = rig.clock(), 0
while rig.clock() - began < (40 if rig.CONTROL else 90) and longest <= 30:
    before, since = quick_steps(), rig.clock()
    rig.wait_for(lambda steps=before: quick_steps() > steps, 35)
    longest = max(longest, rig.clock() - since)
replaced = rig.replacements(cluster.status())
rig.conclude(
    longest > 30, f"the quick worker stood still for {longest:.0f} s; replaced: {replaced}"
)
