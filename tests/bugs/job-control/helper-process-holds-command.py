#!/usr/bin/python3
"""A custom worker starts a helper in a session of its own. The job succeeds and publishes, but `nightjar run` never exits.

--control: the helper stays in the worker's process group. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, detach = rig.begin(150), "--control" not in sys.argv
rig.call("ip", "link", "set", "lo", "up")
toml, worker = rig.ticking_job(folder)
program = folder / "worker.py"
program.write_text(
    f"import subprocess\nsubprocess.Popen(['sleep', '3000'], start_new_session={detach})\n"
    + program.read_text()
)
env = dict(rig.ENV)
with open(folder / "out", "w") as out:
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
        stdout=out,
        stderr=out,
    )
if (
    rig.seconds_until_all_advance(lambda: rig.ask_status(env, "--state", folder / "state"), 40)
    is None
):
    rig.give_up("the job did not start")
(folder / "end").touch()
if not rig.wait_for((folder / "model/report.json").exists, 30):
    rig.give_up("nothing was published")
began = rig.clock()
rig.wait_for(lambda: job.poll() is not None, 45)
rig.conclude(
    job.poll() != 0,
    f"exit code {job.poll()}, {rig.clock() - began:.0f} s after the model was published. Last line: {(folder / 'out').read_text().splitlines()[-1]}",
)
