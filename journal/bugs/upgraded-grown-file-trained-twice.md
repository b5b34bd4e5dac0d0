# A file that 0.2.0 trained was trained again once it had grown

**Found by** a model acting as an independent tester.

**How it showed.** A late row was appended to a file of a night that 0.2.0 had trained. After the upgrade, the same command exited 0 with 40,001 rows of 20,001.
So did a night that was compressed, sorted or cut anew. The series' first command, given such files, replaced the whole series.

**Cause.** The fingerprints of 0.3.0 replaced the hashes of 0.2.0. Of the 12 fields that 0.2.0 had stored for a night, three were still read, and the next night dropped the others.

**Fix.** The history keeps all 12. `src/model_io/upgrade` computes those hashes again, and compares by the rules of 0.2.0, whenever a history has such a night.
It is stricter in two ways. A copy counts as a plain repeat only if a hash covers all of it, and otherwise exits 2. Equal names, sizes and times no longer stand in for the contents.

**Cost.** While a model has a night of 0.2.0, `train` first reads both ends of every file and up to 256 MiB of rows, as 0.2.0 did. Of over 1,000 files, 0.2.0 left the ends to its master.
The refusals of 0.2.0 also hold against its nights, such as for a large file that begins with the same 64 rows as one of theirs.

**Test.** `tests/cluster/test_old_nights.py`, on models that 0.2.0 wrote. Each case failed before the fix, most by training again with exit 0.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
