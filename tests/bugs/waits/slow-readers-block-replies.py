#!/usr/bin/python3
"""Two of three workers pull 115 MB from one shard over links of 0.5 MB/s, and the third stands still.

It has a quick link, pulls of 2 MB and a staleness bound of 100,000, so nothing obliges it to wait.
recovery/slow-sender-blocks-intake.py is the same case for steps, which is mended.

Kind: stall.
--control: those links are quick too. Needs root, etcd and tc.
"""

import os

import rig

JOB = '[[matrix]]\nname = "m"\nsize = 240000\nwidth = 240\n'
WORKER = """
import os, time, numpy, nightjar
os.chdir(os.environ["WORK"])
box, task = os.environ["BOX"], nightjar.join()
few, many = (task.route(0, 2 * numpy.arange(rows)) for rows in (2000, 120000))
while True:
    is_large = box != "box5" and os.path.exists("go") and not os.path.exists(f"asked-{box}")
    pulled = task.pull([many if is_large else few])
    task.push(task.route(0, [0]), numpy.ones((1, 240)))
    task.commit()
    if is_large:
        open(f"asked-{box}", "w").close()
    pulled.wait()
    with open(f"steps-{box}", "a") as file:
        file.write(".")
    time.sleep(0.3)
"""


def all_exist(kind, boxes):
    return lambda: all(os.path.exists(f"{kind}-{box.name}") for box in boxes)


folder = rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", JOB)
roles = ["master", "server", "server"] + ["worker"] * 3
program = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, roles, program, agent_options=("--cores", 1))
shape = "--agents 6 --servers 2 --workers 3 --staleness 100000".split()
cluster.start("run", "job.toml", *shape, "--out", folder / "model")
rig.until(all_exist("steps", cluster.boxes[3:]), 150, "training", every=0.1)
slow = cluster.boxes[3:5]
for box in [] if rig.CONTROL else slow:
    rig.call(*f"tc qdisc add dev p{box.number} root tbf rate 4mbit burst 128k latency 30ms".split())
rig.write("go", "")
rig.until(all_exist("asked", slow), 60, "the large pulls", every=0.1)
for _ in range(25):
    steps = os.path.getsize("steps-box5")
    if not rig.wait_for(lambda before=steps: os.path.getsize("steps-box5") > before, 31):
        now = cluster.status() or {}
        saw = f"replaced: {rig.replacements(now)}; status says {now.get('explanation')!r}"
        rig.conclude(True, f"the worker with a quick link took no step for 31 s; {saw}")
rig.conclude(False, "the worker with a quick link went on")
