#!/usr/bin/python3
"""If one call to --out hangs in each server as the export begins, no server is ever replaced and the job never ends.

Every later call works. --control: the call hangs in two of the three servers. Needs root and a C compiler.
"""

import subprocess
import sys

import rig

folder, control = rig.begin(170), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
rig.call(rig.NIGHTJAR, "generate", "clicks", "--rows", 100000, "--out", folder / "logs")
patience = 30 if "--promptly" in sys.argv else 120
hangs = 2 if control else 3
for n in range(hangs):
    (folder / f"hang-sync.server.{n}").write_text("/published/parts 0")
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "train",
        "--data",
        folder / "logs/train",
        "--format",
        "criteo",
        "--servers",
        "3",
        "--workers",
        "2",
        "--out",
        folder / "published",
        "--state",
        folder / "state",
    ],
    env={**env, **rig.faulty_storage()},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
rig.wait_for(lambda: len(list(folder.glob("*.taken"))) == hangs, 40) or rig.give_up(
    "the export did not meet the fault"
)
began = rig.clock()
if rig.wait_for(lambda: job.poll() is not None, patience):
    rig.conclude(
        False,
        f"{hangs} of 3 exports hung; train ended with exit code {job.poll()} after {rig.clock() - began:.0f} s",
    )
status = rig.ask_status(env, "--state", folder / "state") or rig.give_up("no status")
rig.conclude(
    True,
    f"{hangs} of 3 exports hung; {patience} s later the job is still {status['state']}, replaced: {rig.replacements(status)}; status says {status['explanation']!r}",
)
