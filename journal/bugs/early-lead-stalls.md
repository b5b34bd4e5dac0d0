# A server that led while it was still catching up stalled the job

**Found by** a model that traced two failures of `test_overload[slow-joiner-count]`. With the joiner's link at 70 Mbit/s, one of eight runs stalled for 33.5 s.

**Cause.** A new server took its lead back as soon as its own shard was in sync. Its other two shards then still filled its link, so the shard that it led committed at a crawl. [The measurements](../stalls.md#the-slow-joiners-stalls) have the details.

**Fix** (`src/master/judgement/leadership.cc`). A replica whose server is catching up on another shard leads only if no sounder one can.

**Cost.** The neighbour leads two shards until the successor is whole.

**Tests.** `Leadership.AServerTakesItsLeadBackOnceItHasCaughtUpOnAllItsShards` and `Leadership.ALostLeadPassesOverAServerThatIsCatchingUp` fail without the fix.
