# Servers with slow disks are restarted again and again

**Found by** a model acting as a tester, as part of [two-slow-disks-and-larger-steps](two-slow-disks-and-larger-steps.md). Two of four disks took 4 s for a write, and no machine was free. Those servers were restarted on the same disks up to eight times in 70 s, and shards then lacked a copy for another minute.

**Cause.** The master spares a needed server whose disk has finished slow work within 10 s, until one piece of work has lasted 30 s. But a piece was a whole batch of the log, which took a write for each megabyte.

**Fix.** Each lane notes its single writes. They count as slow work that has ended, and the 30 s run from the lane's last one. A server that has a better place, or that its shards can spare, is judged as before.

**Cost.** A restart sometimes ended a stall by chance. With steps of 400 KB, stalls were 19 to 69 s in seven runs before, and 64 to 69 s in three with this fix alone. [Larger writes](two-slow-disks-and-larger-steps.md) shortened them again.

**Test.** `tests/bugs/waits/slow-disks-restart-loop.py`, which failed in 2 of 2 runs before. Its steps have 2 MB, so that a batch still takes several writes.
