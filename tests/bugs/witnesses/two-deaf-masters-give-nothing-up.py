#!/usr/bin/python3
"""Two of the three machines that may run the master stop receiving packets of over 1,400 bytes, and the
master is killed. So the next one never hears a server, and the one after it may not either. Even with
the shortest --give-up-after, the job must go on under its own id.

--control loses no packets."""

import rig
from rig import timed_steps

roles = ["master"] * 3 + ["server"] * 5 + ["worker"] * 2
job = timed_steps.Job(rig.begin(200), roles, "--give-up-after", "10s", matrices=20)
own = job.box_of(job.status["master"])
deaf = [own, next(box for box in job.machines.boxes[:3] if box is not own)]
for box in [] if rig.CONTROL else deaf:
    timed_steps.drop_large_packets(box, 1400, senders=job.machines.boxes[3:])
rig.signal_all([job.status["master"]["pid"]], 9)


def outcome():
    """The job's status once it has failed, or its master has heard of new steps."""
    now = rig.ask_status(job.machines.env, job.status["job"], "--store", job.machines.store)
    if not now or now["master"]["attempt"] == job.status["master"]["attempt"]:
        return None
    is_sound = rig.CONTROL or job.box_of(now["master"]) not in deaf
    return (now["state"] == "failed" or is_sound) and now


after = rig.wait_for(outcome, 60, 0.5)
if not after or after["state"] == "failed":
    rig.conclude(True, f"the job did not reach the sound machine: {after and after['explanation']}")
seconds = job.seconds_until_all_advance(30)
rig.conclude(
    not seconds or job.machines.status()["job"] != job.status["job"],
    f"master {after['master']['attempt']} took over; {job.describe()}",
)
