# Two slow disks keep a worker's successor waiting

**Found by** a model acting as a tester. With 4 s for each write, a killed worker's task stood still for 46 s.

**Cause.** The successor waited for the commit under way, and then for those of its fence, its Hello and its first step.

**Fix.** [Entries no longer wait for each other](two-slow-disks-and-larger-steps.md). And a primary that has itself committed an attempt's fence answers its first Hello at once, if the task has steps. Only that attempt could have changed the task's line since, at a later primary, and it then rejects this one's term.
A deposed primary's Welcome is thus like one that was delayed on its way. The stall is now 14 to 19 s.

**Cost.** None: every replacement of a worker saves a commit.

**Tests.** `tests/bugs/recovery/two-slow-disks-and-a-lost-worker.py`, and `ServerTest.OnlyTheFirstHelloAfterACommittedFenceNeedsNoCommit`.
