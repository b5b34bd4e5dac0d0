#!/usr/bin/python3
"""A `deep` job has layers of 2,048 and 1,024 units, and default spans. A worker's machine is lost as it pushes
a span's slow step, so only some shards have that step. The successor, which has a quarter of a core, computes
the whole span again before it commits anything. The other task waits at the staleness bound. So every clock
stands still, with no fault in force, for as long as a span takes there.

Kind: hang
--control: the machine is lost late in the next span, between two fast steps. The successor is as slow.
--whole-core: a wider network, and a successor that is as fast as its predecessor. It takes five minutes.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time

import rig

whole_core = "--whole-core" in sys.argv
layers, network_bytes = ("4096,2048", 22.3e6) if whole_core else ("2048,1024", 7e6)
long_span = 36 if whole_core else 11  # CPU-seconds.
folder = rig.begin(580)
rig.must("generate", "ads", "--out", "logs", "--rows", 600000, "--test-rows", 5000, "--files", 4)
cluster = rig.Machines(folder, ["master,server"] * 3 + ["worker"] * 3)
cores = os.sched_getaffinity(0)
core = max(cores)
data = ["--data", "logs/train", "--eval", "logs/test", "--format", "criteo", "--epochs", 40]
model = ["--model", "deep", "--layers", layers, "--optimizer", "adam", "--min-count", 1]
shape = ["--workers", 2, "--threads", 1, "--servers", 3, "--agents", 6, "--step-rows", 8192]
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
        time.sleep(0.001)


ended, spans = await_slow_step(), []
while len(spans) < 19 and (not spans or spans[-1] < long_span):
    time.sleep(1)
    began, ended = ended, await_slow_step()
    spans.append(round(ended - began, 1))


def successor():
    task = (cluster.status() or status)["tasks"][0]
    return task["pid"] not in (None, 0, worker) and task


def relearning(task):
    """What that attempt has logged about it."""
    logs = folder.glob(f"box*/**/worker-0.{task['attempt']}.log")
    return [line for log in logs for line in re.findall("relearns.*", log.read_text())]


def has_committed(task, steps):
    now = (cluster.status() or status)["tasks"][0]
    return now["attempt"] == task["attempt"] and now["steps"] > steps + 1


def pin(pid, allowed):
    """Threads may begin and end meanwhile."""
    pinned = set()
    while threads := set(os.listdir(f"/proc/{pid}/task")) - pinned:
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), allowed)
        pinned |= threads


# A strike that misses the slow step proves nothing, so it is repeated.
task = status["tasks"][0]
last_strike_at = rig.clock() + 300
while rig.clock() < last_strike_at:
    now = rig.until(cluster.status, 10, "status")
    last_server = cluster.box_at(now["servers"][now["shards"][-1]["primary"]]["host"])
    time.sleep(1)
    ended = await_slow_step()
    if rig.CONTROL:
        rig.until(lambda at=ended + 0.8 * spans[-1]: cpu_seconds() > at, 100, "the next span")
    # The rest of the step reaches every shard but the last.
    os.kill(worker, signal.SIGSTOP)
    box = cluster.box_at(task["host"])
    mend = cluster.cut([(box, last_server)])
    rig.signal_all([worker], signal.SIGCONT)
    time.sleep(0.4)
    box.crash()
    lost = rig.clock()
    task, rivals = rig.until(successor, 20, "the successor", 0.1), []
    if not whole_core:
        pin(task["pid"], {core})
        spin = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        rivals = [subprocess.Popen(spin) for _ in range(3)]
    rig.wait_for(lambda t=task: relearning(t) or has_committed(t, t["steps"]), 31, 0.3)
    if rig.CONTROL or "only some shards" in str(relearning(task)) or rig.clock() > lost + 30:
        break
    for rival in rivals:
        rival.kill()
    worker = task["pid"]
    pin(worker, cores)
    mend()
    box.boot()
    for _ in range(3):  # A new attempt's first spans are short.
        time.sleep(1)
        ended = await_slow_step()
else:
    rig.end(3, "the machine is too busy for a strike to leave a slow step half saved")
redone = relearning(task)
before, moved, longest = None, [lost, lost], [0, 0]
while rig.clock() < lost + (100 if rig.clock() > min(moved) + 10 else 45):
    status = rig.until(cluster.status, 10, "status")
    for task, steps in enumerate(rig.steps_of(status)):
        longest[task] = max(longest[task], rig.clock() - moved[task])
        moved[task] = rig.clock() if before and steps > before[task] else moved[task]
    before = rig.steps_of(status)
    time.sleep(0.5)
rig.conclude(
    max(longest) > 30,
    f"a span took {spans[-1]} CPU-seconds; after the loss, task 0's clock stood still for "
    f"{longest[0]:.0f} s and task 1's for {longest[1]:.0f} s; replaced: {rig.replacements(status)}; "
    f"{redone}",
)
