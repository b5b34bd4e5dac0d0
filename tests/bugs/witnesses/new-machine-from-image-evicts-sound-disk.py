#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. A new machine from the cluster's image drives out a machine that holds a job's replicas, and the
job then discards its acknowledged updates although two of the three disks are sound and came back.

The image has the state folder of an agent that ran once and never held a replica. The first machine
keeps that agent's name, and the others take new ones. Power fails on the three machines for servers.
A replacement starts from the image, and two of the three return a few seconds later. The empty
replacement now has the first machine's name, so the first machine's agent exits. A minute later the
job gives up for want of a second disk, deletes the other replicas, and trains every row again.

It breaks the first promise, and docs/reference/recovery.md: "With three replicas in sync, any one
machine may stay away for good". docs/reference/options.md says of --state: "A copy in a machine image
is fine, unless it holds a job's replicas", and this image holds none.

The cause: Hub::CheckName in src/cluster/agent/hub.cc leaves a name to the agent that started first,
whichever of the two has the replicas. ForgetName in src/cli/roles/agent_shell.cc then ends the one
that has them. The master meanwhile takes the empty copy for the machine whose disk it knows.

The cure that I would try is to let the agent with replicas keep the name, and better to give an agent
a new name whenever it starts on a folder that holds no job's files.

--control: the replacement starts with an empty state folder."""

import time

import rig
from rig import restores

rig.begin(240)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
image = restores.Image(store)
machines = []
for n in range(3):
    machines.append(image.boot(f"machine{n}"))
    image.await_listing(n + 2)
command = rig.start(*restores.night("night", 300_000, store))
restores.await_training(store, rows=10000)

restores.power_off(machines)
time.sleep(2)
before = rig.until(lambda: restores.status(store), 30, "a status")
image.boot("replacement", from_image=not rig.CONTROL)
time.sleep(3)
back = [image.boot("machine0"), image.boot("machine1")]
restores.judge_recovery(store, command, before, back[0])
