#!/usr/bin/python3
"""The urgent job ends while a suspended job's twin is being copied. The half copy must go once the job has resumed.

--control: the copies finish first. Needs root and etcd.
"""

import sys
import time

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
big = folder / "big.toml"
big.write_text('[[matrix]]\nname = "big"\nrule = "count"\nsize = 8_000_000\n')
program = (folder / "worker.py").read_text()
fill = """
if task.job.matrices[0].name == "big" and task.step == 0:
    task.push(task.route(0, numpy.arange(8_000_000, dtype=numpy.uint64)), numpy.arange(8_000_000) << 20)
    task.commit()
while not"""
(folder / "worker.py").write_text(program.replace("\nwhile not", fill))
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 4, worker)


def begin(name, file, *more):
    size = ["--workers", 1, "--servers", 2, "--agents", 5]
    return cluster.start("run", file, *size, "--out", folder / name, *more, log=f"{name}.out")


def running(name):
    status = cluster.status()
    is_its = status and status["job"] in (folder / f"{name}.out").read_text() and status["tasks"]
    return status if is_its and min(rig.steps_of(status)) > 20 else None


def spare_bytes():
    files = [p for box in spares for p in box.state.glob(f"servers/{job}/*/**/*")]
    return sum(p.stat().st_size for p in files if p.is_file())


low = begin("low", big)
status = rig.wait_for(lambda: running("low"), 40, 0.3) or rig.give_up(
    (folder / "low.out").read_text()[-300:]
)
job, hosts = status["job"], [server["host"] for server in status["servers"]]
spares = [box for box in cluster.boxes[1:] if box.ip not in hosts]
if "--control" not in sys.argv:
    for box in spares:
        rate = ["tbf", "rate", "100mbit", "burst", "1mb", "latency", "50ms"]
        rig.call("tc", "qdisc", "add", "dev", f"p{box.number}", "root", *rate)
urgent = begin("urgent", toml, "--priority", 5)
rig.wait_for(lambda: spare_bytes() > 30e6, 40) or rig.give_up("nothing was copied")
if "--control" in sys.argv:
    time.sleep(15)
cluster.start("cancel").wait(30)
rig.seconds_until_all_advance(lambda: running("low"), 45, by=30) or rig.give_up("no resume")
rig.wait_for(lambda: spare_bytes() < 1e6, 30, 1)
rig.conclude(
    spare_bytes() >= 1e6, f"{spare_bytes() / 1e6:.0f} MB are left on machines without a server"
)
