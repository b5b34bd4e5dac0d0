# One crash after a reboot evicts a healthy replica (open)

**Found by** a model acting as an independent tester, in 0ac20524. All shards still had two replicas 75 s later, beside the idle machine. The commit before does not have it.

**Cause,** by reading. A reboot makes a machine unproven, so it is blamed for the first crash, and `HasOnlyBadLodgings` at once ends a server for its room.

**No fix was tried yet.** It could wait for a second failure.

**Test.** `tests/bugs/placement/one-crash-evicts-healthy-replica.py`, expected to fail.
