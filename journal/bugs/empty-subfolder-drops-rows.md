# An empty subfolder cost a night a third of its rows

**Found by** a model acting as an independent tester. One of three regions' folders was empty. The night was published if `--data` named their parent, or a wildcard.

**Cause.** [Only named folders](empty-folder-drops-rows.md) were checked.

**Fix.** Listings report folders without visible names, on every kind of storage, also where a wildcard could have matched something inside. The check `empty-folder` refuses a new job for them. Spark's and Hive's pass: one with `_SUCCESS`, a union's branch, and a `key=value` partition without `_temporary`.

**What stays.** An unmounted share at `region=north` looks just like Hive's empty partition. [A later fix](unmounted-partition-drops-rows.md) tells them apart by the earlier nights.

**Cost.** Other folders that are empty on purpose need `--accept empty-folder`.

**Test.** `tests/bugs/trained-once/empty-subfolder-drops-rows.py`, `ListingTest.NamesTheEmptyFoldersThatNoWriterExplains`, and `test_doubtful_input.py` on a path, nginx and S3.
