#!/usr/bin/python3
"""A worker takes its values from an installed package, which is upgraded before the job is resumed. Both
versions then train one model, and `run` exits 0.

Kind: wrong answer
--control: the package lies beside the worker, and so counts as part of its program.
"""

import os
import sys

import rig

WORKER = """
import os, nightjar, features
task = nightjar.join()
while task.step < 2:
    task.push(task.route(0, [features.VERSION]), [1])
    task.wait_until_saved(task.commit())
    if os.path.exists("stop"):
        task.fail("stopped")
task.finish()
"""


def case():
    folder = rig.path("own" if rig.CONTROL else "site-packages")
    os.mkdir(folder)
    rig.write("job.toml", '[[matrix]]\nname = "versions"\nrule = "count"\n')
    rig.write("worker.py", f"import sys; sys.path.append({str(folder)!r}){WORKER}")
    command = [
        "run",
        "job.toml",
        "--workers",
        1,
        "--out",
        "m",
        "--",
        sys.executable,
        "-B",
        "worker.py",
    ]
    rig.write(f"{folder}/features.py", "VERSION = 1")
    rig.write("stop", "")
    if "stopped" not in (first := rig.run(*command)).err:
        raise rig.CannotJudge(rig.said(first))
    os.remove("stop")
    rig.write(f"{folder}/features.py", "VERSION = 2")
    second = rig.run(*command)
    if second.code != 0 and "another version" not in second.err:
        raise rig.CannotJudge(rig.said(second))
    return second.code == 0, f"the resumed job exited {second.code}: {second.last}"


rig.main(case)
