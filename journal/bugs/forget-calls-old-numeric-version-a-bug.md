# `forget` called an older version with a numeric column a bug

**Found by** a tester (a model), on aac659cd.

**How it showed.** One kept version read the column only as a number, and a later one as a category. `forget` exited 1 with "This is a bug in Nightjar".

**Cause.** The new proof rightly found the number's bucket, but the refusal covered only versions that read the column both ways.

**Fix.** Any version that reads the column as a number is refused, with exit code 2 and the remedy.

**Test.** `tests/bugs/forgetting/forget-calls-old-numeric-version-a-bug.py`.
