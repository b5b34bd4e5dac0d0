# A copied night of 0.2.0 with over 1,000 files was trained again

**Found by** a model acting as an independent tester.

**How it showed.** After `cp -r`, the repeated command exited 0 with every row in the model twice.

**Cause.** Of over 1,000 files, only those with a known time were read.

**Fix.** The ends of all files are read, and the first rows of the sample that 0.2.0 would choose. See [the grown file](upgraded-grown-file-trained-twice.md).

**Cost.** Two small reads of each file before training, while the model has a night of 0.2.0.

**Test.** `test_a_copy_of_many_files_is_known` in `tests/cluster/test_old_nights.py`, which trained again before the fix.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
