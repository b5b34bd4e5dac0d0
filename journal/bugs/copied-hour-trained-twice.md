# A copy of one hour's folder was trained twice

**Found by** a model acting as an independent tester. After a job on `h=09` and `h=10`, a copy of `h=10` was trained again.

**Cause.** A folder of times is left out of a row's hash, and only tonight's values showed whether `h` was one. `10` alone did not, so every hash differed.

**Fix.** A key that the parent took for a time stays one.

**Cost.** None.

**What remained.** A key that is [first taken for a time on a later night](late-hour-key-hides-copy.md) still changes the hashes.

**Test.** `tests/bugs/trained-once/copied-hour-trained-twice.py`, which failed before.
