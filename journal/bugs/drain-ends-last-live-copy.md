# A drain ends a shard's last live copy

**Found by** a model acting as an independent tester. Both backups vanished, and 0.2 s later the primary's agent got SIGTERM. The master moved the primary at once, and the job was lost.

**Cause.** The dead backups still counted as alive, since they had been heard lately.

**Fix.** Only replicas that report at least half a second after the notice count.

**Cost.** A draining server stays about a second longer.

**Tests.** `tests/bugs/handover/drain-ends-last-live-copy.py`.
