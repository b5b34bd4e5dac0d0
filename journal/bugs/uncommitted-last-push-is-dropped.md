# A push after a worker's last commit was dropped

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** `run` exited 0, and the model lacked the last step of each task.

**Cause.** `Finish` threw an error for the open step, which only crashed the attempt. Its successor found the feed at its end and no open step, and finished.

**Fix.** That error now fails the job, as finishing before the feed has ended does. Committing the step in `Finish` was rejected: such a worker would still lose a push at any crash. Failing the job only if the process exits after the error was rejected too, since a C++ worker may die without unwinding. So a worker can no longer catch this error and go on, which the manual never offered. See [the changed test](../changed-tests-of-callers.md).

**Test.** `tests/bugs/callers/uncommitted-last-push-is-dropped.py` and `test_finishing_with_an_open_step_fails_the_job`.
