#!/usr/bin/python3
"""A job with two replicas is suspended, and one server's files are damaged meanwhile. All machines stay up, and
the other server's disk is whole. The job must go on, but it waits for a twin that is at hand and never read.

--control: no damage. --no-spare: no machine for a twin. Needs root and etcd.
"""

import sys

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
machines = 2 if "--no-spare" in sys.argv else 4
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * machines, worker)


def begin(name, *more):
    size = ["--workers", 1, "--servers", 2, "--agents", machines + 1]
    return cluster.start("run", toml, *size, "--out", folder / name, *more, log=f"{name}.out")


def said(name):
    return (folder / f"{name}.out").read_text()


def running(name):
    status = cluster.status()
    is_its = status and status["job"] in said(name) and status["tasks"]
    return status if is_its and min(rig.steps_of(status)) > 20 else None


low = begin("low")
status = rig.wait_for(lambda: running("low"), 40, 0.3) or rig.give_up(said("low")[-300:])
holder, job = cluster.box_at(status["servers"][0]["host"]), status["job"]
urgent = begin("urgent", "--priority", 5)
rig.wait_for(lambda: running("urgent"), 40, 0.3) or rig.give_up("the urgent job did not start")


def twins():
    return sum(said(box.name).count("has been copied") for box in cluster.boxes)


rig.wait_for(lambda: twins() >= 2, 15)
files = [p for p in holder.state.glob(f"*/{job}/*/**/*") if p.is_file() and "logs" not in p.parts]
log = max(files, key=lambda p: len(p.read_bytes().rstrip(b"\0")))
if "--control" not in sys.argv:
    data = bytearray(log.read_bytes())
    data[len(data.rstrip(b"\0")) // 2] ^= 1  # One bit of one log.
    log.write_bytes(data)
cluster.start("cancel").wait(30)
urgent.wait(30)
took = rig.seconds_until_all_advance(lambda: running("low"), 45, by=30)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"{twins()} twins; {log.relative_to(folder)}; the job {'stood still for 45 s' if took is None else f'went on after {took:.0f} s'}; "
    f"it is {status['state']}: {status['explanation']!r}",
)
