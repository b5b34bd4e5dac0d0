#!/usr/bin/python3
"""A custom worker starts a helper in a session of its own. After SIGTERM its agent never exits, and ignores SIGTERM and SIGINT.

--control: the helper stays in the worker's process group. Needs root, for private namespaces.
"""

import signal
import sys

import rig

folder, detach = rig.begin(150), "--control" not in sys.argv
toml, worker = rig.ticking_job(folder)
program = folder / "worker.py"
program.write_text(
    f"import subprocess\nsubprocess.Popen(['sleep', '3000'], start_new_session={detach})\n"
    + program.read_text()
)
cluster = rig.Machines(
    folder,
    ["master,server"] * 3 + ["worker"] * 2,
    worker,
    agent_options=("--cores", 4, "--drain-seconds", 5),
)
cluster.start("run", toml, "--workers", 1, "--servers", 3, "--agents", 5, "--out", folder / "model")
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
box = cluster.box_at(cluster.status()["tasks"][0]["host"])
for sent, (number, patience) in enumerate(
    [(signal.SIGTERM, 20), (signal.SIGTERM, 5), (signal.SIGINT, 5)]
):
    box.child.send_signal(number)
    if rig.wait_for(lambda: not box.running(), patience):
        rig.conclude(sent > 0, f"the agent exited after {sent + 1} signals")
rig.conclude(
    True, "the agent still runs 30 s into a drain of 5 s, after SIGTERM, SIGTERM and SIGINT"
)
