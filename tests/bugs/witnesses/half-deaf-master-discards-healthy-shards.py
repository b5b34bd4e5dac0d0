#!/usr/bin/python3
"""The master's machine stops receiving packets of over 1,400 bytes, as behind a tunnel with too small an
MTU. It hears no server again, but still hears the other machines and reaches etcd. Another machine
must take the master over. This one used to give up all shards, whose replicas were healthy.

--control cuts the master's machine off altogether instead.
"""

import time

import rig
from rig import timed_steps

roles = ["master"] * 2 + ["server"] * 5 + ["worker"] * 2
job = timed_steps.Job(rig.begin(300), roles, "--give-up-after", "60s", matrices=20)
rig.until(lambda: job.steps_saved(0) >= 60, 40, "some steps")
faulty, others = job.box_of(job.status["master"]), job.machines.boxes + job.machines.etcds
if rig.CONTROL:
    job.machines.cut([(faulty, box) for box in others] + [(box, faulty) for box in others])
else:
    timed_steps.drop_large_packets(faulty, 1400)


def outcome():
    """The job's status once it has failed or has another master."""
    now = rig.ask_status(job.machines.env, job.status["job"], "--store", job.machines.store)
    return now and (now["state"] == "failed" or now["master"]["host"] != faulty.ip) and now


after = rig.wait_for(outcome, 90, 1)
if not after or after["state"] != "failed":
    seconds = job.seconds_until_all_advance(30)
    rig.conclude(
        not seconds, f"nothing was given up; the tasks went on: {bool(seconds)}; {job.describe()}"
    )

time.sleep(1)
acknowledged = job.steps_saved(0)
timed_steps.take_large_packets(faulty)
rig.until(lambda: len(open("joined").readlines()) >= 2 * job.workers, 40, "the continuation")
rig.conclude(
    job.last_joined_at(0) < acknowledged,
    f"with all servers healthy, task 0 had {acknowledged} steps acknowledged and then joined at step"
    f" {job.last_joined_at(0)}: {after['explanation']}",
)
