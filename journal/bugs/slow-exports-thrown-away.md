# With slow storage, finished exports were thrown away

**Found by** a model acting as an independent tester. When each sync of a part took 18 s, eight shards began 13 to 15 exports, and the job had not ended after 50 s.

**Cause.** Once one export had been cut off as a trial, every other server [gave its shard away](three-hung-exports-take-a-minute.md), before the trial had shown anything. Its own export then ended unused, so the master never learnt how long one takes.

**Fix.** Only a shard that waits behind another export moves at once. The others move when the export that was cut off has been redone, and theirs still hangs.

**Cost.** None.

**Test.** `tests/bugs/hangs/slow-exports-thrown-away.py`.
