# Tests that changed with the cures for callers

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `test_python.py::test_wrong_arguments_change_nothing` | It called `finish` with an open step, caught the error, and went on. | That call has moved to `test_finishing_with_an_open_step_fails_the_job`, which demands the same message and a failed job. | An error that only ended the attempt [lost the step](bugs/uncommitted-last-push-is-dropped.md). |

A second reader (a model, which had not written the change) read it, and found it justified and as strict. It drops only the recovery from a caught `finish`, which the upgrade steps name.
