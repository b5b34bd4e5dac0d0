# A worker that always crashes on one row never fails the job

**Found by** a model acting as an independent tester. It was restarted about 190 times in 50 s.

**Cause.** A custom worker's empty steps counted as progress. So did those of any predecessor that a successor was the first to report.

**Fix.** In a job with input, crashes are forgiven only when the saved cursor moves (`MasterState::AdvanceTask`).

**Cost.** A custom job with `--data` that takes steps without reading rows gets four crashes for all of them.

**Tests.** `tests/bugs/job-control/crashing-worker-never-fails.py`, `Liveness.StepsThatLeaveTheCursorWhereItWasAreNoProgress`.
