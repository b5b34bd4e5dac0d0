#!/usr/bin/python3
"""The first attempt of each of three tasks hangs between its last step and `finish`. One is replaced and finishes; the others hang for ever.

--control: they hang one step earlier. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, place = rig.begin(200), 49 if "--control" in sys.argv else 50
rig.call("ip", "link", "set", "lo", "up")
(folder / "job.toml").write_text('[[matrix]]\nname = "w"\nsize = 8\n')
(folder / "worker.py").write_text(f"""
import os, time, nightjar
task = nightjar.join()
while not task.retired and task.step < 50:
    time.sleep(0.03)
    task.tick(0)
    task.wait_until_saved(task.commit())
    if task.attempt == 1 and task.step == {place}:
        open(f"{{os.environ['WORK']}}/hung.{{task.id}}", "w").close()
        time.sleep(10**6)
task.finish()
""")
env = dict(rig.ENV)
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "run",
        folder / "job.toml",
        "--workers",
        "3",
        "--out",
        folder / "model",
        "--state",
        folder / "state",
        "--",
        "/usr/bin/python3",
        folder / "worker.py",
    ],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
if not rig.wait_for(lambda: len(list(folder.glob("hung.*"))) == 3, 40):
    rig.give_up("they did not all hang")
began = rig.clock()
rig.wait_for(lambda: job.poll() is not None, 80)
status = rig.ask_status(env, "--state", folder / "state") or {}
rig.conclude(
    job.poll() != 0,
    f"exit code {job.poll()} after {rig.clock() - began:.0f} s; replaced: {rig.replacements(status)}; "
    f"status: {status.get('state')}, {status.get('explanation')!r}",
)
