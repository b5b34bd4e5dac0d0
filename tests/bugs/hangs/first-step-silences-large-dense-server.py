#!/usr/bin/python3
"""With no fault, the first push to a dense matrix of gigabytes gets a healthy server replaced.

Two servers each hold 6.6 GB of an `adagrad` matrix with a size and a width of 16. The first step
pushes 20,000 scattered rows, and so touches every huge page. The event loop faults them all in, and
the server reports nothing meanwhile. The master replaces it as `silent`. The time grows with the
shard, and depends on the machine: this was a virtual one, with transparent huge pages on `madvise`.
The script needs 14 GB of memory, and 45 GB of free disk that it does not use.

Kind: hang.
--control: as many bytes in a matrix of width 1.
"""

import re
import shutil
import time

import rig

WORKER = """
import time, numpy as np, nightjar
task = nightjar.join()
matrix = task.job.matrices[0]
while True:
    keys = np.random.default_rng(task.step).integers(0, matrix.rows, 20000)
    began = time.time()
    task.push(task.route(0, keys), np.ones((len(keys), matrix.width), np.float32))
    task.wait_until_saved(task.commit())
    print(time.time() - began, file=open(task.job.params["times"], "a"), flush=True)
    time.sleep(0.2)
"""

folder = rig.begin(300)
time.sleep(35)  # Memory that was freed just now has not yet gone back to the host.
memory = int(re.search(r"MemAvailable: +(\d+)", open("/proc/meminfo").read())[1]) << 10
if memory < 30e9 or shutil.disk_usage(folder).free < 55e9:
    rig.end(3, "beside other tests, this needs 30 GB of memory and 55 GB of free disk")
width, size = (1, 825_000_000) if rig.CONTROL else (16, 50_000_000)
table = f"[[matrix]]\nname = 'a'\nrule = 'adagrad'\nwidth = {width}\nsize = {size}\n"
state, times = rig.path("state"), folder / "times"
times.write_text("")
options = ["--servers", 2, "--workers", 1, "--state", state, "--out", "model"]
job = rig.start_worker(table, WORKER, *options, "--param", f"times={times}")
stepped = rig.wait_for(
    lambda: job.code is not None or len(times.read_text().split()) > 10, 150, 0.2
)
if job.code is not None:
    rig.give_up(job.last)
longest = max(map(float, times.read_text().split())) if stepped else 150
replaced = rig.replacements(rig.status("--state", state))
rig.conclude(
    replaced or longest > 30, f"the longest step took {longest:.1f} s; replaced: {replaced}"
)
