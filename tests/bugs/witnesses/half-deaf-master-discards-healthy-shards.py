#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A network fault at the master's machine alone makes the job discard acknowledged updates,
although every server, disk and worker is healthy and another machine could run the master.

The master's machine stops receiving packets of over 1,400 bytes, as behind a switch port or tunnel
with too small an MTU. The servers' reports are larger, so the master hears no server again. It still
hears idle and worker machines, and reaches etcd. It keeps its seat and says that no copy of any
shard is at hand, while the workers go on saving steps on those very shards.
After --give-up-after it declares the shards gone, all three healthy replicas of each are discarded,
and a continuation goes on from the last save point, or from nothing. Without
that option, status says that the job will fail after 300 s and need --fresh. If the same machine is
cut off altogether or crashes, another master takes over within seconds and nothing is lost.

This breaks the promises that acknowledged updates survive the failure of the master, that cutting
off a node may cost only time, and that the loss of one machine causes no continuation
(docs/reference/continuations.md).

The master knows that it is stranded (IsStranded in src/core/master/judgement/placement.cc) and says
so in its beats. But Election::ShouldClaim (src/cluster/agent/election.cc) replaces it only if
Member::HearsStray finds an agent that misses the master's agent. None does, since that agent's small
messages still arrive. Heartbeat::OnTrunk takes any one machine's report for proof that it is not
isolated. EndWaitIfDue (src/core/master/safety/recovery.cc) then gives the shards up on this one
machine's word.

A cure is to let another delegate claim the seat when it hears a machine that the stranded master
lists as silent. No master should give a shard up while a delegate still hears that shard's machines.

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
