#!/usr/bin/python3
"""One machine's bad disk ends the whole job, beside two healthy agents that could run the master.

The two agents have just joined, and `nightjar agents` lists them. Then the disk under the running
master turns read-only, and that master dies. Its agent fails to start it five times, and abandons the
job, since it has not yet heard of the others. It hears of them at its next read of the store, up to a
second later. To hit that window every time, the script watches those reads through a proxy.

Kind: crash
--control: the two agents join 4 s earlier. Needs root and etcd.
"""

import base64
import json
import signal
import threading
import time

import rig

folder = rig.begin(150)
toml, worker = rig.ticking_job(folder)
etcd = rig.Etcd()
link = rig.Proxy(int(etcd.addresses[0].rpartition(":")[2]))
rig.agents(link.url.replace("http", "etcd"), 1, "--roles", "master", prefix="old")
rig.agents(etcd.url, 3, "--roles", "server,worker", "--", *worker)
job = rig.start("run", toml, "--workers", 3, "--store", etcd.url, "--out", folder / "model")
has_read = threading.Event()


def ask():
    return rig.ask("status", etcd.url)


def note_read_of_seats(request, serve):
    reply = serve()
    if b"candidates/" in base64.b64decode(json.loads(request.body or "{}").get("key", "")):
        has_read.set()
    return reply


def join_between_two_reads():
    """On a busy machine the agents may be late. They then leave, and others try."""
    for left in reversed(range(10)):
        has_read.clear()
        has_read.wait(3)
        has_read.clear()
        began = rig.clock()
        joined = rig.agents(etcd.url, 2, "--roles", "master", prefix=f"new{left}-")
        if not left or (not has_read.is_set() and rig.clock() - began < 0.3):
            return
        for agent in joined:
            rig.stop(agent, signal.SIGTERM)
        time.sleep(2)


link.hook = note_read_of_seats
status = rig.until(
    lambda: (s := ask()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40, "training", 0.2
)
join_between_two_reads()
if rig.CONTROL:
    time.sleep(4)
rig.call("mount", "--bind", "-o", "ro", folder / "old0", folder / "old0")
rig.signal_all([status["master"]["pid"]], signal.SIGKILL)
if rig.wait_for(lambda: job.code is not None, 12):
    rig.conclude(
        True, f"beside two healthy agents for the master, the job exited {job.code}: {job.last}"
    )
took = rig.seconds_until_all_advance(ask, 30)
rig.conclude(took is None, "the tasks stand still" if took is None else "another agent took over")
