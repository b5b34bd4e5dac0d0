# A job failed at its deadline, and then published

**Found by** a model, by reasoning, as what [an earlier fix](ended-job-publishes-late.md) left. Both cases were then shown with a held-up write.

**Cause.** Nothing can stop the write of an S3 folder's first `report.json`. Nor can a command stop any write if it cannot reach storage.

**Fix.** In the first case the command completes the publication itself, and exits 0. The version has passed the gate by then, and replaces no model. In the second, a command that gave up on storage did not say that the model might yet become current, and now does.

**Still open.** In the second case, the write may land after exit code 1. Take one run in which it has landed and its reply is lost, and another in which it never will. The command sees the same silence in both, so either exit code is wrong in one. Waiting would break the deadline, and neither S3 nor a rename takes a time limit. The repeated command finds out, and does not train the night again.

`cancel` without a master was tried on storage that refuses it. It exits 1 and confirms nothing, also with `--discard`.

**Cost.** Such a first night is published just after its deadline.

**Test.** In `tests/bugs/job-control`: `overdue-first-night-publishes-late.py`, which failed before; `cancel-in-outage-confirms-nothing.py`, which did not; and `overdue-job-publishes-after-outage.py`, which has [its own page](overdue-job-publishes-after-outage.md).
