# One slow link stopped all other workers' large requests

**Found by** a model acting as an independent tester. While one worker sent 69 MB for each shard at 3.5 MB/s, two workers with quick links saved nothing for 38 s.

**Cause, fix and cost.** As in [large-steps-take-turns](large-steps-take-turns.md). Such a step now holds the others up for 2 s.

**Test.** `tests/bugs/recovery/slow-sender-blocks-intake.py`.
