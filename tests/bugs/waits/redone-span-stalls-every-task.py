#!/usr/bin/python3
# Open in some runs: on a loaded machine, the successor is far slower than its predecessor.
"""A `deep` job has layers of 2,048 and 1,024 units, and default spans. A worker's machine is lost as it pushes
a span's slow step, so only some shards have that step. The successor, which has a quarter of a core, computes
the whole span again before it commits anything. The other task waits at the staleness bound. So every clock
stands still, with no fault in force, for as long as a span takes there.

Kind: hang
--control: the machine is lost late in the next span, between two fast steps. The successor is as slow.
--whole-core: a wider network, and a successor that is as fast as its predecessor. It takes five minutes.
"""

import os
import subprocess
import sys
import time

import rig

whole_core = "--whole-core" in sys.argv
layers, network_bytes = ("4096,2048", 22.3e6) if whole_core else ("2048,1024", 7e6)
long_span = 36 if whole_core else 11  # CPU-seconds.
folder = rig.begin(580)
rig.must("generate", "ads", "--out", "logs", "--rows", 600000, "--test-rows", 5000, "--files", 4)
cluster = rig.Machines(folder, ["master,server"] * 3 + ["worker"] * 2)
core = max(os.sched_getaffinity(0))
data = ["--data", "logs/train", "--eval", "logs/test", "--format", "criteo", "--epochs", 40]
model = ["--model", "deep", "--layers", layers, "--optimizer", "adam", "--min-count", 1]
shape = ["--workers", 2, "--threads", 1, "--servers", 3, "--agents", 5, "--step-rows", 8192]


def limit_link(rate):
    """To one server, so that its share of a large step arrives last."""
    shaper = ["tbf", "rate", rate, "burst", "256kb", "limit", "8mb"]
    rig.call("tc", "qdisc", "replace", "dev", f"p{cluster.boxes[2].number}", "root", *shaper)


limit_link("200mbit")
job = cluster.start("train", *data, *model, *shape, "--out", folder / "model")
status = rig.until(lambda: (s := cluster.status()) and s["rows_trained"] and s, 90, "rows", 0.5)
worker = status["tasks"][0]["pid"]


def traffic():
    """The bytes that the worker's machine has received and sent."""
    with open(f"/proc/{worker}/net/dev") as table:
        words = next(line for line in table if "eth0:" in line).split(":")[1].split()
    return int(words[0]), int(words[8])


def cpu_seconds():
    with open(f"/proc/{worker}/stat") as stat:
        return int(stat.read().split()[13]) / os.sysconf("SC_CLK_TCK")


def await_slow_step():
    """Only a span's last two pushes have no pull between them. A very short span's may not show."""
    pulled, sent_then = traffic()
    latest = cpu_seconds() + 3 * long_span
    while True:
        received, sent = traffic()
        if received > pulled + 500_000:
            pulled, sent_then = received, sent
        if sent > sent_then + network_bytes + 500_000 or cpu_seconds() > latest:
            return cpu_seconds()
        time.sleep(0.003)


ended, spans = await_slow_step(), []
while len(spans) < 20 and (not spans or spans[-1] < long_span):
    time.sleep(1)
    began, ended = ended, await_slow_step()
    spans.append(round(ended - began, 1))
if rig.CONTROL:
    rig.until(lambda: cpu_seconds() > ended + 0.8 * spans[-1], 100, "the next span")
limit_link("1mbit")
time.sleep(0.4)
cluster.box_at(status["tasks"][0]["host"]).crash()
limit_link("10gbit")
lost = rig.clock()


def successor():
    task = (cluster.status() or status)["tasks"][0]
    return task["pid"] != worker and task["pid"]


second = rig.until(successor, 20, "the successor", 0.1)
if not whole_core:
    rig.call("taskset", "--all-tasks", "--pid", "--cpu-list", core, second)
    for _ in range(3):
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
before, moved, longest = None, [lost, lost], [0, 0]
while rig.clock() < lost + (100 if rig.clock() > min(moved) + 10 else 45):
    status = rig.until(cluster.status, 10, "status")
    for task, steps in enumerate(rig.steps_of(status)):
        longest[task] = max(longest[task], rig.clock() - moved[task])
        moved[task] = rig.clock() if before and steps > before[task] else moved[task]
    before = rig.steps_of(status)
    time.sleep(0.5)
logs = "".join(log.read_text() for log in folder.glob("box*/**/worker-0.*.log"))
rig.conclude(
    max(longest) > 30,
    f"a span took {spans[-1]} CPU-seconds; after the loss, task 0's clock stood still for "
    f"{longest[0]:.0f} s and task 1's for {longest[1]:.0f} s; replaced: {rig.replacements(status)}; "
    f"{[line[line.index('relearns') :] for line in logs.splitlines() if 'relearns' in line]}",
)
