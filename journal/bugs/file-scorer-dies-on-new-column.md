# A Python scorer of files raised for good once a version needed a new column

**Found by** a model acting as an independent tester, at 3aead47. `check` passed meanwhile.

**Cause.** Files always got the version in use, and only calls with values in memory could go back to the older one.

**Fix.** Files that are invalid for one version are tried with the other, and `check` then gives the reason. The older one is kept until calls have shown that they do without it. Refusing the new version by the old one's columns was rejected: it would also refuse it for files that have the new column.

**Cost.** Such files are opened twice, and three versions are in memory during a load.

**Test.** `tests/bugs/serving/file-scorer-dies-on-new-column.py`, which fails without the fix.
