# `inspect` refused a custom worker's job file

**Found by** a model acting as an independent tester. It exited 2 if a matrix had `rule`, `width` or `init-scale`.

**Cause.** It parsed the file as `train` does, which refuses these keys.

**Fix.** `inspect` takes the job files of both `train` and `run`.

**Cost.** None.

**Test.** `tests/bugs/job-control/inspect-refuses-custom-job-file.py`, which fails without the fix.
