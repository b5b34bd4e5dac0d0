# `forget` in `--init` wedged an interrupted job

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** Each repeat resumed the job, stood still, and advised the same command.

**Cause.** Servers refuse a revised parent, but the command looked for revisions only in `--out`.

**Fix.** The command starts a new job if the parent or the lender of the unfinished one has been revised.

**Test.** `tests/bugs/forgetting/forget-in-parent-wedges-job.py`.
