# An outage of storage was learnt as usual work

**Found by** earlier testing. After one of 26 s, a hung read cost 50 s and a dead disk 52 s.

**Cause.** The limit on hangs was twice the longest recent wait, with no cap.

**Fix.** Already fixed by the work for 0.3.0: [a wait for storage is usual only if it recurs](../stalls.md#outages), and never earns more than 15 s.

**Cost.** None.

**Test.** `Progress.AnOutageOfStorageIsNotTakenForUsualWork` and `Progress.StorageThatIsOftenSlowEarnsPatienceWithinThePromise`. The same cases took 27 s before the change.
