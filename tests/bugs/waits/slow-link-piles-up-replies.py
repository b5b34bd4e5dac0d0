#!/usr/bin/python3
"""Twenty workers pull 38 MB each over a link that has become slow, and their server keeps all the replies.

The manual allows a server 128 MiB for each replica beyond its rows. This one takes that much more every
4 s, until it holds a reply for each worker.

Kind: unbounded queue
--control: only four of the workers pull. Needs root, etcd and tc.
"""

import glob
import re
from pathlib import Path

import rig

WORKERS, ALLOWED_MIB = 20, 4 * 128  # Twice what the manual allows for two replicas.
WORKER = f"""
import os, time, numpy, nightjar
os.chdir(os.environ["WORK"])
task = nightjar.join()
few, many = (task.route(0, 2 * numpy.arange(rows)) for rows in (1, 40000))
while True:
    is_large = os.path.exists("go") and task.id < {4 if rig.CONTROL else WORKERS}
    task.pull([many if is_large else few]).wait()
    task.push(few, numpy.ones((1, 240)))
    task.commit()
    open(f"stepped-{{task.id}}", "w").close()
    time.sleep(1)
"""


def mebibytes(pid):
    status = Path(f"/proc/{pid}/status")
    found = status.exists() and re.search(r"VmRSS:\s*(\d+)", status.read_text())
    return int(found[1]) >> 10 if found else 0


folder = rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", '[[matrix]]\nname = "m"\nsize = 80000\nwidth = 240\n')
program = ["/usr/bin/python3", folder / "worker.py"]
cluster = rig.Machines(folder, ["master", "server", "server", "worker"], program)
shape = f"--agents 4 --servers 2 --workers {WORKERS} --staleness 100000".split()
cluster.start("run", "job.toml", *shape, "--out", folder / "model")
rig.until(lambda: len(glob.glob("stepped-*")) == WORKERS, 200, "training", every=0.3)
servers = rig.until(cluster.status, 40, "status")["servers"]
before = {server.get("pid"): mebibytes(server.get("pid")) for server in servers}


def growth():
    return max(mebibytes(pid) - size for pid, size in before.items())


link = f"p{cluster.boxes[3].number}"
rig.call(*f"tc qdisc add dev {link} root tbf rate 100mbit burst 256k latency 30ms".split())
rig.write("go", "")
sizes = []
rig.wait_for(lambda: sizes.append(growth()) or sizes[-1] > ALLOWED_MIB, 45, every=0.5)
rig.conclude(
    max(sizes) > ALLOWED_MIB,
    f"a server grew by {max(sizes)} MiB; replaced: {rig.replacements(cluster.status())}",
)
