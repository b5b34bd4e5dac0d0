# A job that --fresh replaced published during the submission

**Found by** a model acting as an independent tester. The old job's last request landed after the new job had chosen its parent. The new job trained, and the check `parent` refused it.

**Cause.** The submission heard that the old job had made its version, and went on with the plan that it had.

**Fix.** After withdrawing the old job's publication, with whatever result, a submission checks that `--out` still has the model that it expects. If not, it starts over from the new one, as a queued command does after any lost race. The old job's night stays in the model: it was published before any command had replaced it.

**Cost.** The input is planned twice in that case.

**Test.** `tests/bugs/job-control/replaced-job-publishes-during-submission.py`, which failed before. It now also demands exit code 0 and every row.
