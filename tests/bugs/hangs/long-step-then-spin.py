#!/usr/bin/python3
"""A custom worker's first step takes 18 s. Later it hangs once in a busy loop.
The task must go on within 30 s. The other task's first step takes 12 s, so that neither is cut off.

--control: the first steps are as short as the others. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, control = rig.begin(200), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
job, worker = rig.ticking_job(folder)
program = (folder / "worker.py").read_text()
steps = f"""
    time.sleep({(0, 0) if control else (12, 18)}[task.id] if task.step == 0 else 0)
    if task.id == 1 and task.step >= 20 and os.path.exists(os.environ["WORK"] + "/hung"):
        open(os.environ["WORK"] + "/end", "w").close()
    elif task.id == 1 and task.step >= 20:
        open(os.environ["WORK"] + "/hung", "w").close()
        while True:
            pass
    task.push"""
(folder / "worker.py").write_text(program.replace("\n    task.push", steps))
subprocess.Popen(
    [rig.NIGHTJAR, "run", job, "--workers", "2", "--out", folder / "model", "--", *worker],
    env=rig.ENV,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
rig.wait_for((folder / "hung").exists, 120) or rig.give_up("the long step did not get through")
began = rig.clock()
went_on = rig.wait_for((folder / "end").exists, 30)
rig.conclude(
    not went_on,
    f"{rig.clock() - began:.0f} s after the hang the task {'went on' if went_on else 'still spins'}",
)
