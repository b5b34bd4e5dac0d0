#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A custom worker should not be able to read its cluster's secret. It runs as the agent's user, so it
can. --control runs a worker that does not try."""

import os
import pathlib
import sys

import rig
from rig import CONTROL, main

WORKER = """
import contextlib, pathlib, sys, nightjar
with contextlib.suppress(OSError):
    pathlib.Path(sys.argv[1]).read_bytes()
    print("the secret was read", flush=True)
nightjar.join().finish()
"""


def case():
    store = rig.Etcd().url
    os.chmod(rig.path("secret"), 0o600)
    wanted = rig.path("nothing" if CONTROL else "secret")
    rig.agents(store, 2, "--", sys.executable, "-c", WORKER, wanted)
    with open(rig.path("job.toml"), "w") as file:
        file.write('[[matrix]]\nname = "w"\nsize = 4\n')
    rig.must("run", "job.toml", "--store", store, "--workers", 1, "--out", "model")
    logs = "".join(
        path.read_text() for path in pathlib.Path(rig.FOLDER).glob("agent*/logs/*/worker*")
    )
    read = "the secret was read" in logs
    return read, f"the worker could {'' if read else 'not '}read the secret's file"


main(case)
