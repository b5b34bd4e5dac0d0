#!/usr/bin/python3
"""A machine hands over its server on SIGTERM, and its disk becomes the image for new machines. Later power
fails on the three machines for servers. A replacement starts from the image, and two of the three
return a few seconds later. The job must go on with their two disks.
--control: the image lacks the empty folder that the handover leaves.
"""

import shutil
import time
from pathlib import Path

import rig
from rig import restores

rig.begin(240)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
first = rig.agents(store, 3, "--roles", "server", prefix="old")
command = rig.start(*restores.night("night", 400_000, store))
restores.await_training(store)


def await_whole(agents):
    rig.until(lambda: len(rig.ask("agents", store) or []) == agents, 40, "the agents", 0.1)
    rig.until(lambda: restores.status(store).get("degraded_shards") == 0, 40, "all replicas", 0.2)


def boot(name):
    if not Path(name).exists():
        shutil.copytree("image", name)
    return rig.agent(store, name, "--roles", "server")


spare = rig.agents(store, 1, "--roles", "server", prefix="spare")[0]
first[0].terminate()
first[0].wait(40)
shutil.copytree("old0", "image")
if left := [str(each) for each in Path("image/servers").glob("*/[0-9]*")]:
    rig.give_up(f"the drained machine still has {left}")
if rig.CONTROL:
    shutil.rmtree("image/servers")
clone = boot("clone")
await_whole(5)
spare.terminate()
spare.wait(40)
await_whole(4)

restores.power_off([clone, *first[1:]])
time.sleep(2)
before = rig.until(lambda: restores.status(store), 30, "a status")
boot("replacement")
time.sleep(3)
back = [boot("clone"), boot("old1")]
restores.judge_recovery(store, command, before, back[0])
