#!/usr/bin/python3
"""While a job is suspended, two of its three machines die, 12 s apart, beside two idle ones. Nothing makes up for
the first loss, so the job cannot go on after the second.

--control: the same losses while the job runs, before it is suspended. Needs root and etcd.
"""

import sys
import time

import rig

folder, control = rig.begin(170), "--control" in sys.argv
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 5, worker)


def begin(name, *more):
    size = ["--workers", 1, "--servers", 3]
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
    time.sleep(12)
    holders[1].crash()


low = begin("low", "--agents", 6)
status = rig.wait_for(lambda: running("low"), 40, 0.3) or rig.give_up(said("low")[-300:])
holders = [cluster.box_at(server["host"]) for server in status["servers"]]
if len(set(holders)) != 3:
    rig.give_up("the job is not on three machines")
if control:
    lose_two_machines()
    rig.seconds_until_all_advance(cluster.status, 30) or rig.give_up("the running job was lost")
urgent = begin("urgent", "--agents", 4, "--priority", 5)
rig.wait_for(lambda: running("urgent"), 40, 0.3) or rig.give_up("the urgent job did not start")
if not control:
    lose_two_machines()
cluster.start("cancel").wait(30)
urgent.wait(30)
took = rig.seconds_until_all_advance(lambda: running("low"), 30, by=30)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the suspended job {'stood still for 30 s' if took is None else 'went on'}; "
    f"it is {status['state']}: {status['explanation']!r}",
)
