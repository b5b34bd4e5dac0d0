# A job published after cancel had confirmed its end

**Found by** a model acting as an independent tester, at 71d9c1c. Its master had stalled while publishing, and went on later.

**Cause.** `cancel` ended a job without its master even after that had been allowed to publish.

**Fix.** The beat that allows it sets `publishing` in the current record, and `cancel` then refuses. A deadline still ends such a job, with exit 1, and says that the model may yet become current.

**Cost.** A job whose master is lost while publishing cannot be cancelled. One new field in the record.

**Test.** `tests/bugs/job-control/cancelled-job-publishes.py`, which fails without the fix.
