# Two disks that turn very slow stall a job once

**Still open.** A model acting as a tester [found it](two-slow-disks.md#at-6-s-for-each-write).

**Cause.** When a disk turns slow, all three replicas' writes are already queued at it. A step that just missed them waits for those three, and for three more: 36 s at 6 s a write.

| Tried | Longest stall, one run each |
| --- | --- |
| Nothing | 36 s, for every step |
| [Turns](two-slow-disks-and-larger-steps.md), once a write has been seen to queue | 43 s |
| Turns from the first slow write, which is kept | 37 s, for the first step |

Later steps wait for four writes, 26 s, in `LogTurns.AnEntryWaitsOneRoundOfASlowDiskAndItsOwnWrite`.
The first would need turns on quick disks too, whose syncs then could not overlap, or one log for all of a server's replicas, which changes the files and their recovery. Neither was built.

**Test.** `tests/bugs/recovery/two-slower-disks.py`, which is expected to fail.

**Looked at again.** One more run stalled for 37 s. Probation cannot help, since two shards have both slow disks and need one of them. No new cure was tried: the three queued writes take 18 s before the master could know of them, and the ways round the next three are still the two above.
