#!/usr/bin/python3
"""A job with five servers on five machines is suspended. Two neighbours die, 25 s apart. The others have plenty of
room, but each holds some peer, so none gets a twin, and the job cannot go on.

--control: the same losses while the job runs, before it is suspended. --four: four servers on four machines.
Needs root and etcd.
"""

import sys
import time

import rig

folder, control = rig.begin(190), "--control" in sys.argv
machines = 4 if "--four" in sys.argv else 5
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * machines, worker)


def begin(name, servers, *more):
    size = ["--workers", 1, "--servers", servers]
    return cluster.start("run", toml, *size, "--out", folder / name, *more, log=f"{name}.out")


def said(name):
    return (folder / f"{name}.out").read_text()


def running(name):
    """The status, if it is that job's and shows saved steps."""
    status = cluster.status()
    is_its = status and status["job"] in said(name) and status["tasks"]
    return status if is_its and min(rig.steps_of(status)) > 20 else None


def lose_two_machines():
    holders[0].crash()
    time.sleep(25)
    holders[1].crash()


low = begin("low", machines, "--agents", machines + 1)
status = rig.wait_for(lambda: running("low"), 40, 0.3) or rig.give_up(said("low")[-300:])
holders = [cluster.box_at(server["host"]) for server in status["servers"]]
if len(set(holders)) != machines:
    rig.give_up("the job does not have a machine for each server")
if control:
    lose_two_machines()
    time.sleep(3)
    rig.seconds_until_all_advance(cluster.status, 30) or rig.give_up("the running job was lost")
urgent = begin("urgent", 2, "--priority", 5)
rig.wait_for(lambda: running("urgent"), 40, 0.3) or rig.give_up("the urgent job did not start")
if not control:
    lose_two_machines()
cluster.start("cancel").wait(30)
urgent.wait(30)
took = rig.seconds_until_all_advance(lambda: running("low"), 40, by=30)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the suspended job {'stood still for 40 s' if took is None else 'went on'}; "
    f"it is {status['state']}: {status['explanation']!r}",
)
