# A tiny shard is rebuilt from its whole log

**Found by** a model acting as an independent tester. One lost machine stopped a job with a model of 4 MB for 45 s, while 500 MB of log were sent.

**Cause.** `BackupLink::RefreshCheckpoints` never took a fresh checkpoint for a shard with one replica.

**Fix.** Since 5fde0656 such a shard writes a snapshot if its files are half as large again, and sends it as it is written. The stall is 45 s at 3b752781, and 3 s in four runs of four since.

**Cost.** One more snapshot during such a recovery.

**Tests.** `tests/bugs/waits/tiny-shard-rebuilt-from-whole-log.py`.
