# `train` ignored `width`, `rule` and `init-scale`

**Found by** a model acting as an independent tester.

**Cause.** The job file's reader took them for any job, and only custom jobs used them.

**Fix.** `train` refuses them by name.

**Cost.** A job file for `train` must drop them.

**Test.** `tests/bugs/columns/train-ignores-matrix-keys.py`, which fails without the fix.
