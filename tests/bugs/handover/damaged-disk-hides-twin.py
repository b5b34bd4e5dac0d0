#!/usr/bin/python3
"""A suspended job loses one of its three machines, so the other two disks get twins. One bit then rots in one
server's log. The resumed job needs that disk's twin, and must send the server to it.

--control: no bit rots. Needs root and etcd.
"""

import sys
import time

import rig

folder = rig.begin(170)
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
    return status if is_its and min(rig.steps_of(status)) > 60 else None


def goes_on():
    return rig.seconds_until_all_advance(lambda: running("low"), 40, by=30) is not None


begin("low", "--agents", 6)
status = rig.wait_for(lambda: running("low"), 40, 0.3) or rig.give_up(said("low")[-300:])
job, holders = status["job"], [cluster.box_at(server["host"]) for server in status["servers"]]
urgent = begin("urgent", "--priority", 5)
rig.wait_for(lambda: running("urgent"), 40, 0.3) or rig.give_up("the urgent job did not start")
holders[2].crash()
if not rig.wait_for(lambda: len(list(folder.glob(f"box*/servers/{job}/[01]"))) == 4, 40, 0.3):
    rig.give_up("no twins were made")
time.sleep(3)

logs = [file for file in (holders[0].state / "servers" / job / "0").iterdir() if "log" in file.name]
with open(min(logs), "r+b") as file:
    file.seek(2000)
    byte = file.read(1)[0]
    file.seek(2000)
    file.write(bytes([byte if "--control" in sys.argv else byte ^ 4]))

cluster.start("cancel").wait(30)
urgent.wait(30)
went_on = goes_on()
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    not went_on,
    f"the job {'went on' if went_on else 'stood still for 40 s'}; "
    f"it is {status['state']}: {status['explanation']!r}",
)
