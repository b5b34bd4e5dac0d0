#!/usr/bin/python3
"""Every 150th step of a custom worker takes 10 s, as for a checkpoint or a validation. The healthy worker is killed as hung each time, though the job has seen such steps finish again and again.

--control: those steps take 3 s. Needs root, for private namespaces.
"""

import subprocess
import sys
import time

import rig

folder, seconds = rig.begin(200), 3 if "--control" in sys.argv else 10
rounds = 8 if "--long" in sys.argv else 3
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
toml, worker = rig.ticking_job(folder)
(folder / "worker.py").write_text(f"""
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
def note(word):
    with open(os.environ["WORK"] + "/steps", "a") as out:
        print(word, task.step, file=out)
while not task.retired and (task.redo(task.step) or task.step < 150 * {rounds} + 20):
    task.pull([keys]).wait()
    if task.id == 0 and task.step and task.step % 150 == 0:
        note("began")
        time.sleep({seconds})
        note("ended")
    time.sleep(0.02)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
task.finish()
""")
where = ["--state", folder / "state"]
job = subprocess.Popen(
    [rig.NIGHTJAR, "run", toml, "--workers", "2", "--servers", "3", "--out", folder / "model"]
    + [*where, "--", *worker],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
began, replaced, record = rig.clock(), [], folder / "steps"
record.touch()


def tries():
    lines = record.read_text().splitlines()
    return [lines.count(f"began {150 * n}") for n in range(1, rounds + 1)]


while job.poll() is None and tries()[-1] < 2:
    replaced = rig.replacements(rig.ask_status(env, *where)) or replaced
    time.sleep(0.5)
job.poll() and rig.give_up(f"the job's exit code is {job.poll()}")
rig.conclude(
    tries()[-1] > 1,
    f"tries of each step of {seconds} s: {tries()}; {rig.clock() - began:.0f} s; replaced: {replaced}",
)
