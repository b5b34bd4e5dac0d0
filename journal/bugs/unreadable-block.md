# One unreadable block keeps a replica down for good

**Found by** a model acting as an independent tester. Every successor of a server failed on the same block, and a job with two replicas stood still.

**Cause.** On loading, only a bad checksum counted as damage.

**Fix.** Treating EIO as damage at once would have been worse: it may pass, and on a local cluster it would cut every copy. So the replica leaves its files alone, tries again every second, and reports itself unreadable. When a primary reaches it, it loads once more and reads bad blocks as garbage. The master lets the other disks go on after 8 s, and waits instead of failing if none will do. A bad block that only the read-ahead touches costs nothing.

**Cost.** None.

**Tests.** `tests/bugs/replicas/unreadable-block.py`, `StorageTest.UnreadableBlockIsCutOnlyWhenThatIsAsked`, `ServerTest.ReplicaKeepsFilesThatAreUnreadableForAWhile`, `Recovery.UnreadableDisksAreWaitedForOnlyIfNoOtherWillDo`.
