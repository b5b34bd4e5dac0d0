#!/usr/bin/python3
"""One server's replies reach one worker at 64 kbit/s, on that connection alone. Each takes 0.8 MB.
A new connection would be quick, so every task must go on within 30 s.

Kind: stall.
--control: the limit applies to no connection. Needs root and tc.
"""

import os
import re

import rig

JOB = '[[matrix]]\nname = "m"\nsize = 9600\nwidth = 64\ninit-scale = 1\n'
WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(9600))
while True:
    task.pull([keys]).wait()
    task.push(task.route(0, [0]), numpy.ones((1, 64)))
    task.wait_until_saved(task.commit())
    with open(f"{os.environ['WORK']}/saved-{task.id}", "a") as file:
        file.write(".")
    time.sleep(0.2)
"""
MARKS = ["saved-0", "saved-1"]


def all_advance(seconds):
    """By more steps than the bound and a reply that has already arrived allow."""
    goals = {mark: os.path.getsize(mark) + 5 for mark in MARKS}
    return rig.wait_for(lambda: all(os.path.getsize(m) >= goals[m] for m in MARKS), seconds)


def workers_port():
    """Of the connection on which task 0 has received the most."""
    tasks = rig.status("--state", "state").get("tasks")
    listing = rig.must("-tnpiOH", program="ss").out
    found = tasks and re.findall(
        rf":(\d+) +\S+ +users:\S*pid={tasks[0]['pid']},.*bytes_received:(\d+)", listing
    )
    return found and max(found, key=lambda each: int(each[1]))[0]


def tc(words):
    rig.call("tc", *words.split())


rig.begin(400)
# Loopback's large packets would arrive 8 s apart, which is silence and not a trickle.
rig.call(*"ip link set lo mtu 1500 gso_max_segs 1".split())
tc("qdisc add dev lo root handle 1: htb")
tc("class add dev lo parent 1: classid 1:1 htb rate 64kbit quantum 1500")
for mark in MARKS:
    rig.write(mark, "")
shape = ["--workers", 2, "--servers", 3, "--staleness", 1]
rig.start_worker(JOB, WORKER, *shape, "--out", "model", "--state", "state")
all_advance(200) or rig.give_up("the job did not start")
port = rig.until(workers_port, 60, "the worker's connection", every=0.3)
if not rig.CONTROL:
    tc(f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1")
if all_advance(35):
    rig.conclude(False, "every task went on")
said = rig.status("--state", "state").get("explanation")
rig.conclude(True, f"the job stood still for 35 s, and status says {said!r}")
