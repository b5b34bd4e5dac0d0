#!/usr/bin/python3
"""At boot, an agent's worker program is on a mount that comes late. Started again as the systemd unit says, the
agent must join the cluster once the program is there. --control: it is there from the start."""

import os
import time

import rig
from rig import CONTROL, main, until

with open(rig.ROOT + "/deploy/nightjar-agent.service") as unit:
    SETTINGS = dict(line.strip().split("=", 1) for line in unit if "=" in line)


def is_restarted(code):
    prevented = SETTINGS.get("RestartPreventExitStatus", "").split()
    return SETTINGS.get("Restart") in ("always", "on-failure") and str(code) not in prevented


def case():
    store, program = rig.Etcd().url, rig.path("worker")
    if CONTROL:
        os.symlink("/bin/cat", program)
    agent = rig.agent(store, "agent", "--", program)

    def has_joined():
        until(
            lambda: agent.code is not None or rig.ask("agents", store), 40, "the agent", every=0.1
        )
        return agent.code is None

    if not has_joined():
        if not is_restarted(agent.code):
            return True, f"the unit does not start it again after exit {agent.code}: {agent.last}"
        os.symlink("/bin/cat", program)
        time.sleep(float(SETTINGS["RestartSec"]))
        agent = rig.agent(store, "agent", "--", program)
    return not has_joined(), agent.last


main(case)
