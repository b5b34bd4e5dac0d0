#!/usr/bin/python3
"""A task has trained on its machine, which then turns bad. One attempt crashes there, and all others are killed.

A third replica has the only other room for the task, and keeps it. The task is started on the bad machine
every second, and the job stands still.

Kind: hang
--control: the attempts crash and are not killed. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
fault = f"""if "BAD" in os.environ and os.path.exists("{folder}/failures"):
        with open("{folder}/failures", "a") as file: file.write("x")
        if {rig.CONTROL} or os.path.getsize("{folder}/failures") == 16: os._exit(1)
        os.kill(os.getpid(), 9)
    task.pull"""
rig.write("worker.py", (folder / "worker.py").read_text().replace("task.pull", fault))
roles = ["master"] + ["server"] * 2 + ["server,worker", "worker"]
cluster = rig.Machines(folder, roles, worker, boot=False)
cluster.boxes[-1].env = {"BAD": "1"}
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = "--workers 1 --servers 3 --agents 5".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=50) or rig.give_up("the job did not start")
rig.write("failures", "")
rig.until(lambda: (folder / "failures").stat().st_size, 30, "a failure")
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 45, by=20)
failures = (folder / "failures").stat().st_size
rig.conclude(
    took is None,
    f"the task {'stood still for 45 s' if took is None else 'went on'} after {failures} failures; "
    f"replaced: {sorted(set(rig.replacements(cluster.status())))}",
)
