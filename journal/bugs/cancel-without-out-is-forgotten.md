# A restored store revived a job whose cancel could not write --out

**Found by** a model, by reasoning, as what [an earlier fix](restored-etcd-revives-cancelled-job.md) left. A suspended job was cancelled from a machine that did not see `--out`, and the job that had suspended it succeeded. After etcd was restored, nothing gave the restore away, and the cancelled job published.

**Cause.** Only the store knew of the cancellation.

**Fix.** Every agent that reads the store notes such a cancellation in its state folder, with the run that it gave up. If the store offers that run again, the agent ends it before it resumes anything. The job's command still resumes it.

Having `cancel` fail without the note would have failed every cancel from an operator's own machine.

**Cost.** Up to 100 small files in a candidate's state folder. Without the note in `--out`, the job is protected only if one of the candidates that saw the cancellation is still one.

**Test.** `tests/bugs/job-control/cancel-without-out-is-forgotten.py`, which failed before.
