#!/usr/bin/python3
"""A job stops at its deadline, to be resumed. Two of its three machines are then lost, 20 s apart,
beside two idle ones. Nothing makes up for the first loss, so the job cannot resume after the second.
It waits five minutes, and fails. A job that runs survives the same losses.

Kind: loss
--control: the same losses before the deadline. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(175)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 5, worker)
command = ["run", toml, "--workers", 1, "--servers", 3, "--out", folder / "model"]


def running():
    status = cluster.status()
    is_running = status and status["state"] == "running" and status["tasks"]
    return status if is_running and min(rig.steps_of(status)) > 20 else None


def lose_two_machines():
    holders[0].crash()
    time.sleep(20)
    holders[1].crash()


job = cluster.start(*command, "--agents", 6, "--deadline", "45s" if rig.CONTROL else "15s")
status = rig.wait_for(running, 15, 0.3) or rig.give_up("the job did not start")
holders = [cluster.box_at(server["host"]) for server in status["servers"]]
if len(set(holders)) != 3:
    rig.give_up("the job is not on three machines")
if rig.CONTROL:
    lose_two_machines()
if job.wait(60) != 1:
    rig.give_up("the job did not stop at its deadline")
time.sleep(3)
if not rig.CONTROL:
    lose_two_machines()
again = cluster.start(*command, "--agents", 4, log="again.out")
took = rig.seconds_until_all_advance(running, 50, by=30)
now = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None or now["job"] != status["job"],
    f"the resumed job {'stood still for 50 s' if took is None else 'went on'}; "
    f"it is {now['state']}: {now['explanation']!r}; {rig.last_line(open('again.out').read())}",
)
