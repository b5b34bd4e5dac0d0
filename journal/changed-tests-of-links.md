# Tests that changed with probation

[A second reader](second-reading-of-the-first-cures.md) has checked these.

| Test | Old form | New form | Why |
| --- | --- | --- | --- |
| `ThinLink.AJoinerCatchesUpWithFewWorkers` | With 2 workers and a link of 500 bytes a second, all three shards must have the joiner in sync at some moment within 300 s. | The same with 1 worker, which is **weaker** by itself. `Probation.ANewReplicaOnAThinLinkIsLeftOutUntilThatHeals` takes over the case of 2 workers, on the same link. It demands half the usual speed, no stall of 30 s, and all replicas within 30 s of the link's healing. | With 2 workers, commits wait 5 to 6 s each for that replica. The old form demanded that the job go on waiting for it, which is the bug that [probation](probation.md) cures. Two shards take it in, and it is dropped before the third does. A limit high enough to keep the old form would not keep the promise of 30 s. |
| `slowest-joiner-never-catches-up` | Open in some runs | Only the reason in its mark changed. | It held in 17 of 20 runs, and now in about half, for the same reason as above. |
| Four scripts in `ailing` on slow links and streams | Open | Only their marks and descriptions changed. | They hold. |
