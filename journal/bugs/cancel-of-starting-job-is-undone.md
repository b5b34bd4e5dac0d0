# A restored store undid the cancellation of a starting job

**Found by** a model acting as an independent tester of 1680e894. A job was cancelled just after its submission. With etcd restored from a snapshot of that moment, it ran and published, in 4 of 4 runs.

**Cause.** [A master tells its last save](cancel-just-after-backup-is-undone.md) only to the servers' agents, and by reading, this job had none yet. `cancel` left [its note in `--out`](cancel-without-master-is-undone.md) only if no master answered.

**Fix.** `cancel` leaves the note for every cancelled job. It waits 15 s for storage, where a silent S3 service had held it for 100 s in all.

**What stays.** If `cancel` cannot write `--out` and no server's agent has heard of it, only the store knows. `cancel` warns of that.

**Cost.** Every `cancel` writes to `--out`, or warns.

**Test.** `tests/bugs/store/cancel-of-starting-job-is-undone.py` and `tests/bugs/job-control/cancel-waits-for-silent-storage.py`.
