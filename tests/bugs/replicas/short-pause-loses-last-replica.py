#!/usr/bin/python3
"""A job has two servers and a free machine. One server's machine is lost, and the other server's process
is paused for 3 s. The master kills the paused process, which is the shard's last replica. Its successor
reads the same whole disk, but one disk alone proves nothing, so the job waits five minutes and fails, and
the night's acknowledged updates are gone. Left alone, the process would have woken and led the shard.

Kind: loss
--control: the agent is paused together with its server, for as long. Nobody kills it, and the job goes on.
"""

import signal
import sys
import time

import rig

patience = 330 if "--wait" in sys.argv else 50
folder = rig.begin(patience + 100)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 2, "--agents", 4, "--out", folder / "model"
)
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50 and s, 50, "steps"
)
lost, paused = status["servers"]
pids = cluster.box_at(paused["host"]).pids() if rig.CONTROL else [paused["pid"]]
rig.signal_all(pids, signal.SIGSTOP)
cluster.box_at(lost["host"]).crash()
time.sleep(3)
rig.signal_all(reversed(pids), signal.SIGCONT)
took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"after the pause the tasks "
    f"{f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; the job is {status['state']}: {status['explanation']!r}",
)
