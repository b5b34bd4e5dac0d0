#!/usr/bin/python3
"""256 workers run on 64 machines. Half of those are preempted, with the master's. They come back one by one,
1.7 s apart. The new master places no successor for as long as they keep coming, so every task stands still
for about a minute with no fault in force. If they never come back, the job goes on much sooner. By the same rule,
800 workers that lose a fifth would wait for 80 returns, if those came under 5 s apart.

Kind: hang
--control: the machines do not come back.
"""

import threading
import time

import rig

folder = rig.begin(240)
rig.days(1, 100000, "logs")
roles = ["master"] * 2 + ["server"] * 3 + ["worker"] * 64
cluster = rig.Machines(folder, roles, agent_options=("--cores", 4, "--spares", 0))
for box in cluster.boxes[2:5]:  # Keeps the workers from using up the test's processors.
    slow = ["tbf", "rate", "20mbit", "burst", "64kb", "latency", "300ms"]
    rig.call("tc", "qdisc", "add", "dev", f"p{box.number}", "root", *slow)
data = ["--data", "logs/1/train", "--format", "criteo", "--epochs", 1000, "--step-rows", 2]
shape = ["--workers", 256, "--servers", 3, "--agents", len(roles), "--staleness", 0]
job = cluster.start("train", "--model", "count", *data, *shape, "--out", folder / "model")
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 10 and s,
    90,
    "steps",
    1,
)
preempted = [cluster.box_at(status["master"]["host"]), *cluster.boxes[-32:]]
for box in preempted:
    box.crash()


def come_back():
    time.sleep(4)
    for box in preempted[::-1]:
        box.boot()
        time.sleep(1.7)


if not rig.CONTROL:
    threading.Thread(target=come_back, daemon=True).start()
took = rig.seconds_until_all_advance(cluster.status, 100, by=4)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None or took > 35,
    f"every task had gone on {f'{took:.0f}' if took else 'not even 100'} s after the preemption; "
    f"replaced: { {cause: n for cause, n in status['replaced_by_cause'].items() if n} }",
)
