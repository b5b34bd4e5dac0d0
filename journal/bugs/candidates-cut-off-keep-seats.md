# Candidates that are cut off together keep their seats

**Found by** a model acting as an independent tester. The job stood still beside three other agents with the master role.

**Cause.** A candidate cleared a challenge if anybody followed it, and the candidates follow each other.

**Fix.** While the master is [stranded](master-stays-in-minority.md), challenges are not cleared.

**Cost.** None. Between jobs, such candidates still keep their seats.

**Tests.** `tests/bugs/recovery/candidates-cut-off-keep-seats.py`.
