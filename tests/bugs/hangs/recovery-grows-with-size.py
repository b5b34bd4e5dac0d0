#!/usr/bin/python3
"""Four attempts of one task hang at the same step. Tasks must go on within 30 s of the last hang.
--control: three attempts hang."""

import subprocess
import sys

import rig

folder, hangs = rig.begin(200), 3 if "--control" in sys.argv else 4
rig.call("ip", "link", "set", "lo", "up")
job, worker = rig.ticking_job(folder)
program = (folder / "worker.py").read_text()
hang = f"""
    if task.step >= 20:
        hung = len(os.listdir(os.environ["WORK"] + "/hangs"))
        open(os.environ["WORK"] + (f"/hangs/{{hung}}" if hung < {hangs} else "/end"), "w").close()
        time.sleep(3600 if hung < {hangs} else 0)
    task.push"""
(folder / "worker.py").write_text(program.replace("\n    task.push", hang))
(folder / "hangs").mkdir()
subprocess.Popen(
    [rig.NIGHTJAR, "run", job, "--workers", "1", "--out", folder / "model", "--", *worker],
    env=rig.ENV,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
rig.wait_for((folder / f"hangs/{hangs - 1}").exists, 120) or rig.give_up("too few attempts hung")
began = rig.clock()
went_on = rig.wait_for((folder / "end").exists, 30)
rig.conclude(
    not went_on,
    f"{rig.clock() - began:.0f} s after hang {hangs} the task {'went on' if went_on else 'still hangs'}",
)
