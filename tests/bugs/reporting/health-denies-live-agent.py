#!/usr/bin/python3
"""`health` is run by another user than the agent's, as a monitoring account would. Needs root to change user."""

import os
import shutil
import subprocess

from rig.operator_rig import CONTROL, NJ, TOP, Etcd, must, run, verdict

if os.geteuid() != 0:
    verdict(2, "could not judge: changing user needs root")
os.umask(0o022)
os.chmod(TOP, 0o755)
shutil.copy(NJ, "nightjar")
Etcd().agents(1)
must(lambda: run("health", "--state", "a0", "--ready").returncode == 0, 30, "healthy agent")
user = 0 if CONTROL else 65534
done = subprocess.run(
    [TOP + "/nightjar", "health", "--state", "a0"],
    user=user,
    group=user,
    extra_groups=[],
    capture_output=True,
    text=True,
)
verdict(
    int("no agent is running" in done.stderr),
    f"user {user}: exit {done.returncode} {done.stderr.strip()}",
)
