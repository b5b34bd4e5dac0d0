# A catch-up starves a shard that is in sync

**Still open.** A model saw it in [runs on slow links](../stalls.md), as a stall of 22 s.

**Cause.** Each shard has its own connection to a server, and TCP shares the link evenly. A shard that has caught up waits for that server in every commit, with only its share of the link while the others are copied.

**Tried.** No fix. The copies' primaries would have to yield whenever another shard's entry is on its way to the same server.

**Test.** `tests/bugs/waits/catch-up-starves-live-shard.py`, which is expected to fail. It has five replicas, so that the share is a fifth.
