# Half a twin stayed on disk

**Found by** a model acting as a tester of the fixes, at 3aead47. 50 MB were left after the job had resumed in mid-copy.

**Cause.** Only the next copy of that server, or the job's end, removed a copy that was broken off.

**Fix.** An agent removes a job's half copies when it joins that job.

**Cost.** None.

**Test.** `tests/bugs/handover/broken-off-twin-stays.py`, which fails without the fix.
