# A command with another secret discarded a resumable job

**Found by** a tester, which is a model.

**How it showed.** `train` without `--fresh`, under another secret that had more agents, deleted the cluster's list of jobs. A cancelled job then started from its first row.

**Cause.** `DiscardCurrent` asked only whether the newest job had ended.

**Fix.** It demands `--fresh` if any listed job runs, can be resumed, or has a success that no command has reported.

**Test.** `tests/bugs/witnesses/other-secret-discards-resumable-job.py`, and `job_store_test.cc`.

**Cost.** After a change of secret, the first command needs `--fresh` if a failed or cancelled job is still listed.
