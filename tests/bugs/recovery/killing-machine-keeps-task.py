#!/usr/bin/python3
"""On one machine every worker gets SIGKILL as it starts, as from a memory watchdog. The task goes back there for ever, though other machines are free.

--control: the workers there exit with code 1 instead. Needs root, for private namespaces.
"""

import signal
import sys
import time

import rig

folder, ending = rig.begin(200), "exit 1" if "--control" in sys.argv else "kill -KILL $$"
toml, worker = rig.ticking_job(folder)
wrapper = ["sh", "-c", f'if [ -e $WORK/bad-$BOX ]; then {ending}; fi; exec "$@"', "sh", *worker]
cluster = rig.Machines(
    folder,
    ["master,server"] * 3 + ["worker"] * 3,
    wrapper,
    agent_options=("--spares", 0),
    boot=False,
)
for box in cluster.boxes:
    box.words[2:2] = ["--cores", 8 if box is cluster.boxes[3] else 2]  # The largest has the fault.
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 6, "--out", folder / "model"
)
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
task = cluster.status()["tasks"][0]
bad = cluster.box_at(task["host"])
(folder / f"bad-{bad.name}").touch()
rig.signal_all([task["pid"]], signal.SIGKILL)
time.sleep(3)
took = rig.seconds_until_all_advance(cluster.status, 45, by=30)
status = cluster.status() or rig.give_up("no status")
logs = len(list(bad.state.glob("logs/*/worker-*")))
rig.conclude(
    took is None,
    f"all advanced after {took} s; task 0 is at attempt {status['tasks'][0]['attempt']}, with {logs} log files on {bad.name}; "
    f"status: {status['state']}, {status['explanation']!r}",
)
