# Small steps fill the disk

**Found by** a model acting as an independent tester. A model of four rows filled 4 GB in 191 s, without one snapshot.

**Cause.** The threshold counted entries of some 140 bytes, each of which took a block of 4 KiB.

**Fix.** Each entry counts as whole blocks.

**Cost.** More snapshots for jobs with small steps.

**Tests.** `tests/bugs/replicas/small-steps-fill-disk.py`.
