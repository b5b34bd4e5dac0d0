# A healthy server was replaced because its link was full

**Found by** CI, in `test_overload[slow-joiner-count]`. While server 1's successor caught up, server 0 was replaced: "it lost contact with server 2".

**Cause.** A full link drops packets in bursts, and TCP delivers nothing behind a lost one until it has been sent again. If the retransmission is lost too, the wait doubles.
In 44 runs of the scenario, streams between healthy servers often stood still for 0.5 s, and once for 1.4 s. `ss` showed up to 260 lost packets on one stream, a window of one packet, and acknowledgements arriving all the while.
The master took such a silence, once it lasted about 1.5 s, for a cut. None of those runs got that far, and CI's logs are gone. Dropping one link's large packets for 1.7 s gave the same verdict in three runs of three.

**Fix** (`src/master/judgement/links.cc`). A server that misses a peer also reports how long packets went on coming from it, as its kernel says. A cut is timed from the last packet.
That adds at most the 6 s that a new link gets, so a link that passes only small packets is still given up.

A longer limit for all links would have slowed every real cut. Hearing the peer on another shard's stream would not do either: some pairs of servers have only one.

**Cost.** A link that loses all its large packets is given up after 8.0 s, not 2. A cut in either direction or both still takes 2.0 s.

**Not changed.** A worker's complaint about a primary is timed as before. It is already excused for 10 s unless the shard is idle, and in 20 runs of the scenario none counted for even 0.3 s.

**Tests.** `Links.AStreamMayStallForSecondsWhilePacketsArrive`, `Links.ACutIsTimedFromTheLastPacket` and the scenario `lossy-link` of `tests/audit/overload.py` fail without the fix.
