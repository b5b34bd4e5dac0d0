#!/usr/bin/python3
"""Every task's first step takes 25 s, as when a model is compiled or a table loaded. Later one task hangs once, and all wait for about 50 s.

--control: the first step is as short as the others. Needs root, for private namespaces.
"""

import subprocess
import sys
import time

import rig

folder, control = rig.begin(200), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
toml, worker = rig.ticking_job(folder)
source = (folder / "worker.py").read_text()
(folder / "worker.py").write_text(
    source.replace(
        "    time.sleep(0.03)",
        f"""\
    time.sleep({0.03 if control else 25} if task.step == 0 else 0.03)
    if task.id == 1 and os.path.exists(os.environ["WORK"] + "/hang"):
        os.unlink(os.environ["WORK"] + "/hang")
        time.sleep(1000)""",
    )
)
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "run",
        toml,
        "--workers",
        "3",
        "--servers",
        "3",
        "--out",
        folder / "model",
        "--state",
        folder / "state",
        "--",
        *worker,
    ],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def ask():
    return rig.ask_status(env, "--state", folder / "state")


rig.wait_for(
    lambda: (s := ask()) and s["tasks"] and min(rig.steps_of(s)) > 300, 100, 0.5
) or rig.give_up("the job did not start")
(folder / "hang").touch()
time.sleep(2)
took = rig.seconds_until_all_advance(ask, 70)
rig.conclude(
    took is None or took + 2 > 30,
    f"one task hung once; the tasks went on after {'over 70' if took is None else round(took + 2)} s; replaced: {rig.replacements(ask())}",
)
