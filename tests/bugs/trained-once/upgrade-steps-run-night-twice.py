#!/usr/bin/python3
"""A custom job with --init m --out m and no --data goes into its model twice, with exit code 0.

Its command is stopped by Ctrl-C, as for an upgrade, and says that "the same command follows it again".
The agents finish the job. The repeated command then starts a new job on top of that result.
The next night's command must still start one.

--control: the command is repeated while the job still runs.
"""

import os

import rig

# It adds 1 fifty times, and then only ticks until the file `end` appears.
WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
keys = task.route(0, np.arange(64))
end = os.environ["WORK"] + "/end"
while not task.retired and (task.redo(task.step) or task.step < 50 or not os.path.exists(end)):
    task.push(keys, np.full(64, int(task.step < 50)))
    task.wait_until_saved(task.commit())
    open(os.environ["WORK"] + "/saved", "w").close()
    time.sleep(0.03)
task.finish()
"""

rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", rig.COUNTER)
store = rig.Etcd().url
rig.agents(store, 3, "--", "/usr/bin/python3", rig.path("worker.py"))
night = ["run", "job.toml", "--store", store, "--init", "m", "--out", "m", "--workers", 1]

command = rig.start(*night)
rig.until(lambda: os.path.exists("saved"), 90, "the first step")
rig.stop(command)
if not rig.CONTROL:
    rig.write("end", "")
    rig.until(
        lambda: rig.report("m") and rig.ask("jobs", store) == [], 90, "the job's end", every=0.2
    )
    for other in "abc":  # After these, the cluster would forget a job that is done with.
        rig.must("run", "job.toml", "--store", store, "--out", other, "--workers", 1)
command = rig.start(*night)
rig.until(lambda: command.err or command.code is not None, 90, "the command")
rig.write("end", "")
if command.wait() != 0:
    rig.give_up(command.last)
counts = [rig.counts("m")[1]]
rig.must(*night)
counts.append(rig.counts("m")[1])
rig.end(counts != [50, 100], f"a night adds 50 to each row, and two nights gave {counts}")
