#!/usr/bin/python3
"""A warm start must give each named matrix its own weights, or refuse.

Night 1 has the matrices `users` and `items`. Night 2's job file adds `ads` above them. The worker
finds its matrices by name. --control adds `ads` below them.
"""

import json
import subprocess
import sys
import tempfile

from rig import NIGHTJAR, end

WORKER = """
import json, sys, nightjar
task = nightjar.join()
keys = {m.name: task.route(i, [7]) for i, m in enumerate(task.job.matrices)}
if task.step == 0:
    found = dict(zip(keys, (int(v[0, 0]) for v in task.pull(list(keys.values())).wait())))
    json.dump(found, open(sys.argv[1], "w"))
    task.push(keys["users"], [100])
    task.push(keys["items"], [5])
    task.commit()
task.finish()
"""


def night(d, names):
    open(d + "/job.toml", "w").write(
        "".join(f"[[matrix]]\nname='{n}'\nrule='count'\n" for n in names)
    )
    return subprocess.run(
        [
            NIGHTJAR,
            "run",
            d + "/job.toml",
            "--workers",
            "1",
            "--init",
            d + "/m",
            "--out",
            d + "/m",
            "--",
            "/usr/bin/python3",
            "-c",
            WORKER,
            d + "/found",
        ],
        capture_output=True,
        text=True,
        timeout=60,
    )


def main(d):
    if night(d, ["users", "items"]).returncode != 0:
        print("could not judge: night 1 failed")
        return 2
    second = night(
        d, ["users", "items", "ads"] if "--control" in sys.argv else ["ads", "users", "items"]
    )
    if second.returncode != 0:
        print(f"exit {second.returncode}:", second.stderr.strip().splitlines()[-1])
        return 0 if second.returncode == 2 else 2
    found = json.load(open(d + "/found"))
    print(f"exit 0; night 1 left users=100 and items=5, and night 2 began with {found}")
    return 0 if found == {"users": 100, "items": 5, "ads": 0} else 1


with tempfile.TemporaryDirectory() as folder:
    end(main(folder))
