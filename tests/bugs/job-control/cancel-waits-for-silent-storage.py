#!/usr/bin/python3
"""A job is cancelled while its agents are down and its --out does not answer. `cancel` has ended it
within seconds, but waits over a minute more to leave its note there.

--control: the storage answers."""

import signal
import time

import rig
from rig.machines import family


def case():
    storage = rig.S3()
    cluster = rig.Tenants()
    agents = cluster.add_agents(3, "a")
    cluster.submit("s3://bucket/m").kill()
    rig.signal_all([pid for agent in agents for pid in family(agent.pid)], signal.SIGKILL)
    if not rig.CONTROL:
        storage.hook = lambda request, serve: time.sleep(600)
    cancel = rig.attempt("cancel", "--store", cluster.store, seconds=70)
    is_right = cancel.code == 0 and ("could undo" in cancel.err) != rig.CONTROL
    return not is_right, f"cancel exits {cancel.code} after {cancel.seconds:.0f} s: {cancel.last}"


rig.main(case)
