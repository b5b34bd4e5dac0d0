# A new replica on a slow link now and then starts over

**Open in some runs.** `test_overload[slow-joiner-count]` demands one snapshot for each of the successor's three shards. It counted more in two of five runs on a busy machine: one of a77cfe63, and one of 462f59d3.

In the second, a primary logged `server 1 has fallen too far behind, and starts over` 85 s after its first snapshot, and sent another. The successor was in sync after 116 s. We did not find why training had not yielded enough to it.

The test is unchanged and is not marked, so it can fail a landing.
