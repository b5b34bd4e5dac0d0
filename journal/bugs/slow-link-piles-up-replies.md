# A slow link piles up replies in a server

**Found by** a model acting as a tester. Twenty workers pulled 38 MB each over 100 Mbit/s, and their server grew by over 512 MiB.

**Cause.** [So that quick readers go on](slow-readers-block-replies.md), a reply counted against the limit for only 4 s. It also counted only its unsent part, though all its memory is held.

**Fix.** A reply counts whole until it is sent. While slow readers fill the limit, only as much again may pass them. A passing reply that would take over 30 s loses its connection if another is waiting. The first ones keep theirs, so every reader gets its turn.

**Cost.** Slow readers can still double that limit. A quick reader waits 4 s for each 128 MiB of hopeless replies before it. A passing share of a quarter held the server to 191 MiB, but a model acting as a tester showed that 16 slow readers then stopped a quick one for 43 s. Fewer large replies are built ahead; speed was not measured.

[A later fix](queued-slow-readers-block-replies.md) keeps all replies within the limit.

**Tests.** `tests/bugs/waits/slow-link-piles-up-replies.py`, and `OverloadTest.SlowReadersFillNoMemoryAndLetAQuickOnePass`.
