#!/usr/bin/python3
"""`health` is run by another user than the agent's, as a monitoring account would. Needs root to change user."""

import os
import shutil
import subprocess

from rig import CONTROL, FOLDER, NIGHTJAR, Etcd, end, run, until

if os.geteuid() != 0:
    end(2, "could not judge: changing user needs root")
os.umask(0o022)
os.chmod(FOLDER, 0o755)
shutil.copy(NIGHTJAR, "nightjar")
Etcd().agents(1)
until(
    lambda: run("health", "--state", "a0", "--ready").returncode == 0,
    30,
    "healthy agent",
    every=0.05,
)
user = 0 if CONTROL else 65534
done = subprocess.run(
    [FOLDER + "/nightjar", "health", "--state", "a0"],
    user=user,
    group=user,
    extra_groups=[],
    capture_output=True,
    text=True,
)
end(
    int("no agent is running" in done.stderr),
    f"user {user}: exit {done.returncode} {done.stderr.strip()}",
)
