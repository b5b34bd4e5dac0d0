#!/usr/bin/python3
"""A custom worker runs as the agent's user, so it can read the file of the cluster's secret. It must not be
handed the secret, and once it has changed user it must still work, without that file.
A limit: see docs/reference/security.md. --control runs a worker that looks for another file."""

import os
import pathlib
import sys

import rig
from rig import CONTROL, main

WORKER = """
import contextlib, os, pathlib, sys, nightjar
file = pathlib.Path(sys.argv[1])
with contextlib.suppress(OSError):
    if file.read_bytes().strip() in b" ".join([*os.environb.values(), *map(os.fsencode, sys.argv)]):
        print("the secret was exposed", flush=True)
os.setgid(65534)
os.setuid(65534)
with contextlib.suppress(OSError):
    file.read_bytes()
    print("the secret was exposed", flush=True)
print("the worker has looked", flush=True)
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
    assert "the worker has looked" in logs, logs
    exposed = "the secret was exposed" in logs
    return exposed, f"the secret was {'' if exposed else 'not '}exposed beyond the agent's user"


main(case)
