#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""The changelog's upgrade steps put a custom job's night into its model twice, with exit code 0 and
no note. The worker finds its own input, so there is no --data, and the job has --init m --out m.
Step 5 starts the agents, and they resume the interrupted job by themselves. If it has ended by step
6, "Repeat the commands that were interrupted", that command starts a new job on top of its result.
So the model depends on how soon the operator types. jobs.md does say that a finished `run` "starts
over", but this command never saw its job end. Ctrl-C does the same without an upgrade, although it
prints "the same command follows it again", and nightly.md has schedulers repeat after code 130.

Kind: wrong answer
Cause: Submitter::ExamineRepeat (src/cli/submit/submit.cc): `is_final` is false for every custom
  job, so a succeeded one goes to ExamineNew. Without files, nothing there finds the repeat.
Fix: a command that finds its own job succeeded, with an outcome that no command has reported, must
  print that result. Or refuse to run a custom job on top of its own version without --fresh. The
  branch `has_new_parent && own_->ended()` does the same to a job that published at its deadline.
Seen: 3 of 3 runs, control 3 of 3.
--control: step 6 comes while the job still runs.
"""

import os
import signal

import rig

if "NIGHTJAR_RELEASES" not in os.environ:
    rig.give_up("NIGHTJAR_RELEASES is not set")
OLD = os.environ["NIGHTJAR_RELEASES"] + "/b86985e/build"
# It adds 1 fifty times, and then only ticks until the file `end` appears.
WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(64))
end = os.environ["WORK"] + "/end"
while not task.retired and (task.step < 50 or task.redo(task.step) or not os.path.exists(end)):
    task.push(keys, np.full(64, int(task.step < 50)))
    task.wait_until_saved(task.commit())
    open(os.environ["WORK"] + "/saved", "w").close()
    time.sleep(0.03)
task.finish()
"""

rig.begin(170)
rig.write("worker.py", WORKER)
rig.write("job.toml", rig.COUNTER)
store = rig.Etcd().url
program = ["--", "/usr/bin/python3", rig.path("worker.py")]
agents = [["agent", "--store", store, "--state", f"a{n}", "--cores", 2, *program] for n in range(3)]
night = ["run", "job.toml", "--store", store, "--init", "m", "--out", "m", "--workers", 1]

old = [
    rig.spawn([OLD + "/nightjar", *w], {"PYTHONPATH": OLD + "/python"}) for w in [night, *agents]
]
rig.until(lambda: os.path.exists("saved"), 60, "the first step")
for process in old:
    rig.stop(process, signal.SIGINT)

for words in agents:
    rig.start(*words)
if not rig.CONTROL:
    rig.write("end", "")
    rig.wait_for(lambda: rig.report("m") and rig.ask("jobs", store) == [], 60, every=0.2)
command = rig.start(*night)
rig.until(lambda: command.err or command.code is not None, 30, "the command")
rig.write("end", "")
code = command.wait()
if rig.report("m") is None:
    rig.give_up(command.last)
count = rig.counts("m")[1]
rig.end(count != 50, f"exit {code}; the night adds 50 to each row, and the model has {count}")
