#!/usr/bin/python3
"""The master's machine stands still for 0.6 s in every 2 s, and then a link between two servers breaks.
Every task must advance within 30 s. That master used to keep its seat, though each pause restarted its
timing of the link.

--control leaves the pauses out.
"""

import time

import rig
from rig import timed_steps

job = timed_steps.Job(rig.begin(200), ["master"] * 2 + ["server"] * 5 + ["worker"] * 2)
if not rig.CONTROL:
    timed_steps.pause_again_and_again(
        job.box_of(job.status["master"]).pids, paused=0.6, running=1.4
    )
time.sleep(5)
if (job.seconds_until_all_advance(10) or 10) > 5:
    rig.give_up("the job was slow before the link broke")

first, second = (job.box_of(server) for server in job.status["servers"][:2])
job.machines.cut([(first, second), (second, first)])
seconds = job.seconds_until_all_advance(60)
took = f"after {seconds:.1f} s" if seconds else "not within 60 s"
rig.conclude(
    not seconds or seconds > 30, f"the tasks went on {took} of a broken link; {job.describe()}"
)
