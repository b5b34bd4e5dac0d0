#!/usr/bin/python3
"""Machines start from an image with the state folder of an agent that never held a replica. Power fails
on the three machines for servers. A replacement starts from the image, and two of the three return a
few seconds later. The job must go on with their disks. The replacement used to have the first
machine's name, and drove that machine out.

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
