#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. If the master's machine stands still for 0.6 s in every 2 s, a broken link between two
servers is never mended, and no task saves another step for as long as that lasts.

Such a master runs 70% of the time, as on a virtual machine whose host is busy. It answers status,
saves its state and keeps its seat, and by itself it costs the job nothing. Then one link breaks, and
stays broken. Without the pauses a server is moved within about 3 s. With them nothing is replaced
in a minute, although spare machines are free and status says how long the shard has waited.

This breaks the promises that every task advances within 30 s of the last failure, and that an
unreachable process is replaced in about 2 s, or 18 s at most (docs/reference/liveness.md).

The cause is in ListeningClock::Advance (src/core/master/state/listening.cc). Any gap of 0.5 s sets
`awake_since_`, from which Reports::Hear starts every contact's `steady_since` again.
Links::BlameAmongServers and Links::Complaints time a cut from `steady_since`, and so need over 2 s
without such a gap. They throw away the evidence that the servers themselves have timed, and
Election::ShouldClaim replaces only a master that is silent for 4 s on end.

A cure is to take the master's own gaps off the length of a cut, as is done for waits for the store,
and not to start it again. A master whose clock keeps losing time could also give up its seat.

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
