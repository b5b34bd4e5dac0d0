# A restored store undid a cancellation without a master

**Found by** a model acting as an independent tester. A job was cancelled while its agents were down. With etcd restored from an earlier snapshot, it ran on and published.

**Cause.** No master had saved anything since, so no agent knew more than the snapshot. `cancel` left its note in `--out` only for a suspended job.

**Fix.** It leaves that note whenever it ends a job itself. The revived run then cannot publish, and the job's command resumes it.

**Cost.** Such a `cancel` writes to `--out`, and warns if it cannot.

**Test.** `tests/bugs/store/cancel-without-master-is-undone.py`.
