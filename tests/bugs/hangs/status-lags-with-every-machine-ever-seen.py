#!/usr/bin/python3
"""About 2,000 preempted machines come and go during a job, never more than 100 at once. Five are left. The
worker's agent now reports every 18 s, as if all were still there. After 4,000 it reports every 38 s, so
`status` shows a healthy task standing still for longer than the promised 30 s. It never recovers.
Lost, frozen and hung workers were still replaced in time (2, 3 and 21 s).

Kind: untrue statement
--control: the same 100 machines come back each time.
"""

import subprocess
import time

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] + ["server"] * 3 + ["worker"], worker)
cluster.start("run", toml, "--workers", 1, "--servers", 3, "--agents", 5, "--out", folder / "model")
rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50, 50, "steps", 0.2
)
(folder / "spot").mkdir()
rig.call("mount", "-t", "tmpfs", "spot", folder / "spot")


def join(name):
    where = ["--store", cluster.store, "--state", folder / "spot" / name, "--host", "10.77.0.1"]
    words = [rig.NIGHTJAR, "agent", *where, "--roles", "worker", "--cores", "1", "--", *worker]
    return subprocess.Popen(words, env=cluster.env, stderr=subprocess.DEVNULL)


for wave in range(22):
    agents = [join(f"{0 if rig.CONTROL else wave}-{n}") for n in range(100)]
    time.sleep(2.5)
    for agent in agents:
        agent.kill()
    for agent in agents:
        agent.wait()

began = changed = rig.clock()
steps, longest = None, 0
while rig.clock() - began < 55:
    status = rig.until(cluster.status, 20, "the status")
    longest = max(longest, rig.clock() - changed)
    if rig.steps_of(status) != steps:
        steps, changed = rig.steps_of(status), rig.clock()
    time.sleep(0.3)
rig.conclude(
    longest > 12,
    f"with five machines left, the task's steps in status stood for {longest:.0f} s; "
    f"task_report_ms is {status['task_report_ms']}; replaced: {rig.replacements(status)}",
)
