# On slow links, spans get healthy servers replaced

**Found by** a model acting as an independent tester, at 3b752781. On links of 64 Mbit/s, a `deep` job stood still for 46 to 52 s after a loss, and servers were replaced as hung four to six times in 90 s.

**Causes.** Only fast steps were timed, so a span and its slow step hardly shrank on a slow link. And the master held all of a commit's wait against the backup, even while the entry was arriving.

**Fix.** [`SpanPacer`](redone-span-stalls-every-task.md) shortens a span until its slow lane travels in about 4 s. By itself that gave a stall of 20 s and no needless replacement, in one run.
A backup's heartbeats also say whether a frame is arriving, and up to 12 s of that count as progress, for joiners too. Without that cap, a connection that trickles would hold its shard for good.

**Cost.** A backup whose connection trickles is given up 12 s later. Replacing a backup also ended some waits sooner:
in the simulator, with 24 workers and links of 1,000 bytes a second, a round took 39 s with the fix, and under 30 s with two needless replacements without it. The test's links carry 1,600.

**Tests.** `tests/bugs/waits/slow-spans-get-servers-killed.py`, and `Stalls.ABackupIsNotHungWhileAnEntryIsStillArriving`.

**Left.** In one run of CI, at a load of 430, a clock stood still for 32 s, and no healthy server was replaced.
Nine runs on four busy cores stalled for 9 to 24 s, while commits waited for backups beside the catch-up. The cause of the longer stall is not established, and no fix was tried.

Since a row's bytes were halved, four runs at a load of about 130 stalled for 9 to 13 s at most, and the script is no longer marked as open.
