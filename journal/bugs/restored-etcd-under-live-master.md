# A live master writes on into a restored etcd

**Found by** a model acting as an independent tester. The job published, and then `train`, `status` and `jobs` all failed on a damaged record.

**Cause.** A save names only the slot that it writes, which a restored store also accepts. That left a gap.

**Fix.** After each save the master reads the slot before, and stops if that is not its own. A reader takes a gap for a job that has failed as outdated, and the next master writes that as a whole record.

**Cost.** One more read of the store for each save.

**Tests.** `tests/bugs/store/restored-etcd-under-live-master.py`, `JobStoreTest.NoSaveSucceedsInAStoreThatWasRestoredUnderTheMaster`.
