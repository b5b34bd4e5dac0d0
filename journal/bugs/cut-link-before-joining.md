# One cut link stalled a job for good

**Found by** earlier testing. A worker could not reach a shard that had not welcomed it, and nobody was replaced in 150 s.

**Cause.** The worker redialled the master every 8 s, which reset the time from which its links were judged.

**Fix.** Already fixed by the work for 0.3.0: [workers no longer dial the master](../stalls.md#links), and each end says whether its link has ever worked.

**Cost.** None.

**Test.** `trial_hangs` of the simulator cuts such a link, and bounds the stall. The trial is newer than 71d9c1c.
