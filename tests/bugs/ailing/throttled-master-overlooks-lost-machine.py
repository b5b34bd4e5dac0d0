#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. A master whose machine runs for only 0.1 s in every 1.6 s keeps its seat, but counts time
over ten times too slowly. One lost server machine then stops the job for over a minute.

The throttled master alone costs the job nothing, since steps do not pass through it. A second
machine that may run the master is healthy and idle throughout. When a server's machine is lost for
good, status says after 80 s that it "has been silent for 4 s". Without the throttle, the job goes
on after about 3 s.

This breaks the promises that every task advances within 30 s of the last failure, and that a lost
process is replaced in about 2 s, or a silent one in 10 s (docs/reference/liveness.md).

The cause is in ListeningClock::Advance (src/core/master/state/listening.cc), which counts any gap of
over 0.2 s as 0.05 s, however many such gaps follow each other and although the master has read
all waiting reports in between. Heartbeat::Poll (src/cluster/agent/heartbeat.cc) still beats in each
short run, so Election::ShouldClaim never sees the 4 s of silence that would replace this master.

A cure is to count a gap in full once the other machines' reports from after it have been read. A
master whose listening clock runs at under half speed could also say so in its beat, as one that is
isolated does, so that another delegate takes over.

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
