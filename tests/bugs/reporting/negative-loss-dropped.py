#!/usr/bin/python3
"""A custom worker reports a loss of -2 for each step of 5 rows, such as a log density. Status should show -0.4.

--control: +2. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, loss = rig.begin(90), 2.0 if "--control" in sys.argv else -2.0
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
toml, worker = rig.ticking_job(folder)
source = (folder / "worker.py").read_text()
(folder / "worker.py").write_text(
    source.replace(
        "task.commit()",
        f"task.commit(nightjar.StepSummary(task.position, task.position, rows=5, loss={loss}))",
    )
)
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "run",
        toml,
        "--workers",
        "2",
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
status = rig.wait_for(
    lambda: (
        (s := rig.ask_status(env, "--state", folder / "state")) and s["rows_trained"] > 1000 and s
    ),
    40,
    0.3,
)
status or rig.give_up("the job did not train")
rig.conclude(
    abs((status["loss"] or 0) - loss / 5) > 1e-6,
    f"after {status['rows_trained']} rows status shows a loss of {status['loss']}; the steps' mean is {loss / 5}",
)
