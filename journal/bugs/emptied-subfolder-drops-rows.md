# A subfolder with only an empty file passed

**Found by** a model acting as an independent tester of d559cbc8. A copy to a full disk had left a file of no bytes, and the night was published without that folder's rows.

**Cause.** [The check `empty-folder`](empty-subfolder-drops-rows.md) counted names, not bytes.

**Fix.** An inner folder whose files have no bytes is empty too, unless they have Hive's or Spark's numbered names.

**Test.** `tests/bugs/trained-once/emptied-subfolder-drops-rows.py`.
