#!/usr/bin/python3
"""The master's machine runs for only 0.1 s in every 1.6 s, and then a server's machine is lost. Every task
must advance within 30 s. That master used to keep its seat, though it counted time over ten times too
slowly.

--control leaves the throttle out.
"""

import time

import rig
from rig import timed_steps

job = timed_steps.Job(rig.begin(200), ["master"] * 2 + ["server"] * 5 + ["worker"] * 2)
if not rig.CONTROL:
    timed_steps.pause_again_and_again(
        job.box_of(job.status["master"]).pids, paused=1.5, running=0.1
    )
time.sleep(5)
if (job.seconds_until_all_advance(10) or 10) > 5:
    rig.give_up("the job was slow before the machine was lost")

lost = job.box_of(job.status["servers"][0])
others = job.machines.boxes + job.machines.etcds
job.machines.cut([(lost, box) for box in others] + [(box, lost) for box in others])
lost.crash()
seconds = job.seconds_until_all_advance(60)
took = f"after {seconds:.1f} s" if seconds else "not within 60 s"
rig.conclude(
    not seconds or seconds > 30, f"the tasks went on {took} of a lost machine; {job.describe()}"
)
