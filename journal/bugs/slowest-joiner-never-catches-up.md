# A joiner behind a very slow link never catches up

**Found by** a model, in [runs on slow links](../stalls.md#two-stalls-that-stay). Behind 400 kbit/s, three shards of 67 kB each had 22 MiB of log to go after a minute.

**Cause.** Four rules assumed a quicker link.

- Training yielded only after 2 MiB of log, and only while whole frames were acknowledged every 5 s.
- After its checkpoint, a joiner got the whole log, however much longer that was than another checkpoint.
- A custom worker's pushes were never summed, so one step of each worker took 32 s of the link.
- Commits began to wait for a joiner that had 256 KiB to go.

**Fix.** A backup says when a frame arrives at under 0.5 MB/s for half a second. Its primary then yields from the first byte, sums what it can, and counts the joiner only once it is level. If steps are summed, it sends a new checkpoint in place of a log that is twice as long.
Such a server takes no lead back, and is not called silent for up to 8 s while its packets arrive. Without those two rules it was replaced, as were workers.

**Cost.** The job runs at that link's pace, where it ran faster with two replicas. A link that cannot carry one round of steps in 12 s, even summed, still leaves its shards short. Speed on quick links was not measured.

**Still open in some runs.** It held in 17 of 20 runs on busy cores. TCP can leave one stream standing for over 10 s, and the joiner is then late, or replaced as hung. Resuming all workers together, and yielding through such gaps, held in 12 of 12. That was dropped, since `catch-up-starves-live-shard` then failed in 2 of 4.

**Tests.** `tests/bugs/recovery/slowest-joiner-never-catches-up.py`, and `slowest-joiner-stops-no-training.py` beside it.

In `tests/sim/cluster/open_stalls_test.cc`, `ThinLink.AJoinerCatchesUp` is expected to fail on a link that cannot carry one round of steps.
