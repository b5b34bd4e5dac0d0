#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""FALSE REFUSAL: `cancel` denies an id of a running chain, once two other jobs have started.

A job is resized twice, so its chain has three ids. Two short jobs then run on the same cluster.
`nightjar cancel` with the second id, which `resize` had printed as the job's own, exits with "there
is no job", and the chain trains on. `resize` with that id fails alike. In the control no other job
starts, and the same command cancels the chain.

It breaks docs/reference/continuations.md: "`nightjar cancel` ends the chain's last job, also when it
is given an earlier id."

The cause: Succeed in src/cluster/records/earlier_jobs.cc forgets a continued job after two more
starts. FindEndOfChain in src/cluster/records/continuations.cc then takes the unknown id for a chain's
first, which is right only for the first. RemoveForgottenJobs also deletes that job's record.

The cure that I would try is to keep all ids of a chain in the record of its last job.
"""

import rig
from rig import chains

rig.begin(200)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 8)
options = ["--store", store, "--workers", 2, "--servers", 3]
job = rig.start("train", *chains.write_night(400_000), *options, "--step-rows", 20, "--out", "long")
chains.await_training(store)
middle = rig.must("resize", "--store", store, "--servers", 4).out.split()[1]
rig.must("resize", "--store", store, "--servers", 3)
for number in range(0 if rig.CONTROL else 2):
    rig.must(*rig.counted(number, f"short{number}", *options))
if job.code is not None:
    rig.give_up("the long job has ended")

cancel = rig.run("cancel", middle, "--store", store)
ended = rig.wait_for(lambda: job.code is not None, 10)
rig.conclude(
    cancel.code != 0 or not ended,
    f"cancel exited {cancel.code} ({rig.last_line(cancel.text)}), and train's exit code is {job.code}",
)
