#!/usr/bin/python3
"""A job still waits for its servers when its master's machine pauses, and is then shut down. The only
other machine for masters has come up before its share, so --out is an empty folder there. Its master
stands aside once, and then takes over again. No other machine has missed the job's files, so the job
must not fail. In the control that machine has its mount.
"""

import signal

import rig
from rig import chains
from rig.machines import family

folder = rig.begin(200)
(folder / "share").mkdir()
store = rig.Etcd().url
(first,) = rig.agents(store, 1, "--roles", "master", prefix="first")
others = [agent.pid for agent in rig.agents(store, 3, "--roles", "server,worker")]
rig.signal_all(others, signal.SIGSTOP)
job = rig.start("train", *chains.write_night(1000), "--store", store, "--out", "share/model")


def masters():
    return (chains.status(store).get("master") or {}).get("attempt", 0)


rig.until(masters, 60, "the first master")
chains.agent_without(None if rig.CONTROL else "share", store, "late", "--roles", "master")
rig.until(lambda: len(rig.ask("agents", store) or []) >= 2, 30, "the second machine")
paused = family(first.pid)
rig.signal_all(paused, signal.SIGSTOP)
rig.wait_for(lambda: False, 12)
first.send_signal(signal.SIGINT)
rig.signal_all(paused, signal.SIGCONT)
rig.wait_for(lambda: job.code is not None, 45)
rig.conclude(job.code is not None, f"after {masters()} masters, exit code {job.code}: {job.last}")
