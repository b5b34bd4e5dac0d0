#!/usr/bin/python3
"""A resize is withdrawn in a job that once continued after a lost shard. The waiting `resize` command
must not give that old loss as the reason.

--control leaves the earlier loss out.
"""

import shutil
import signal
import time

import rig
from rig import timed_steps

job = timed_steps.Job(
    rig.begin(200), ["master"] + ["server"] * 5 + ["worker"] * 2, "--give-up-after", "10s"
)
machines = job.machines
if not rig.CONTROL:
    lost = [job.box_of(server) for server in job.status["servers"]]
    machines.crash(lost)
    for box in lost:
        shutil.rmtree(box.state / "servers", True)
        box.boot()
    rig.until(lambda: (machines.status() or {}).get("continues"), 60, "the continuation", every=0.5)
if job.seconds_until_all_advance(60) is None:
    rig.give_up("the job did not go on")

# The master stands still for a moment, so that the second command comes before the first is served.
master = rig.until(machines.status, 20, "status", every=0.3)["master"]["pid"]
rig.signal_all([master], signal.SIGSTOP)
first = rig.start("resize", "--store", machines.store, "--servers", 4)
time.sleep(1)
rig.start("resize", "--store", machines.store, "--servers", 3)
time.sleep(1)
rig.signal_all([master], signal.SIGCONT)
code, said = first.wait(40), first.last
rig.conclude(code != 0 and "shard" in said, f"the withdrawn resize exited {code}: {said}")
