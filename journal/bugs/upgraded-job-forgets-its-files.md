# A resumed job of 0.2.0 with over 1,000 files neither listed nor checked them

**Found by** a model acting as an independent tester.

**How it showed.** The job was interrupted near its start, and resumed after the upgrade. Four fifths of its files could then be trained again. It also published with a file of an earlier night, or with one file twice.

**Cause.** Release 0.2.0 recorded only a sample at submission, and left the list and the checks to its master. The new master sealed the list as it was.

**Fix.** The master completes such a list before it publishes, and makes both checks.

**Cost.** Such a job reads the ends of its files, and up to 256 MiB between them, at its end.

**Test.** The two tests of a resumed job in `tests/cluster/test_old_nights.py`. Before the fix, each repeat was trained with exit 0.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
