# A repeated replay failed for ever

**Found by** a model acting as an independent tester. With `--state` or `--store`, repeating a successful replay of one night exited 1 each time, and advised running the command again. Release 0.4.0 does the same.

**Cause.** The step is taken for a repeat of the finished job, whose version is current. So it trains nothing, and `replay` finds no new candidate.

**Fix.** A replay's step never counts as the repeat of a job that has succeeded.

**Cost.** The night is trained again, as it is without `--state`.

**Test.** `tests/bugs/replay/repeated-replay-fails-for-ever.py`, which failed before.
