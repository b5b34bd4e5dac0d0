# Held-out archives were compared only on their first rows

**Found by** a model acting as an independent tester, at 71d9c1c. With rows in order of country, a model that was 1.9% worse was published under `--no-worse`.

**Cause.** The comparison used the cheap sampler, which stays near an archive's start.

**Fix.** The sampled archives are read to their end, and evenly spaced runs of their records are scored (`ChooseComparedRows`).

**Cost.** The worker that compares decompresses up to 32 held-out archives three times, at the end of the job. Plain text and Parquet are unaffected.

**Test.** `tests/bugs/gate/comparison-reads-only-start.py`, which fails without the fix.
