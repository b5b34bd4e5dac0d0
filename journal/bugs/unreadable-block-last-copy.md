# One unreadable block destroys a shard's last copy

**Found by** a model acting as an independent tester. With two replicas and one lost, the survivor met EIO in its old log while reading it back. It left service, was restarted, and about 85 acknowledged steps were gone.

**Cause.** Only damage and missing files were forgiven while reading back. A failed read was treated as a failed write.

**Fix.** No failure of a read takes a running replica out of service. It writes a snapshot from memory and sends that (`replica_storage.cc`).

**Cost.** None.

**Tests.** `tests/bugs/replicas/unreadable-block-last-copy.py`, `ServerTest.FilesAreWholeAgainAfterThePrimaryFailedToReadThem`. The simulator's disks now have unreadable bytes too.
