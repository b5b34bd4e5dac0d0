# A warm start drew the noise anew

**Found by** a model acting as a tester, at b86985e. The first night had `--seed 7` and the second named none, so every row that had only been read changed under the layer above it.

**Cause.** The noise followed from the job's seed and the matrix's place. Another `--seed`, or a table added at the top of the job file, changed it.

**Options.** Inheriting the job's seed leaves the place. Seeding by the name alone would change the noise of old models and interrupted jobs.

**Fix.** Each matrix records a `noise_seed`. A new one derives it from the job's seed and its name, so it cannot repeat the noise of the matrix whose place it takes. An inherited one keeps its parent's. Where the field is absent, the old formula gives it.

**Cost.** A warm start with another `init-scale` is refused, since it would change the same rows.

**Test.** `tests/cluster/test_noise.py`, which also holds values that 0.3.0 drew.
