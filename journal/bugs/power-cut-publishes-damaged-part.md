# A part that was damaged in a power cut was published

**Found by** a model acting as an independent tester. All machines lost power just before a publication, and one bit of a part changed. The new master made that model current, and deleted the good one.

**Cause.** The servers' reading of their parts was forgotten only in a new run of the job. After a power cut the same run goes on.

**Fix.** Every master that takes over forgets it. So does one that tries to publish again after an outage of the storage.

**Cost.** Such a master reads the whole model and its bases before it publishes. Other publications are unchanged.

**Test.** `tests/bugs/files/power-cut-publishes-damaged-part.py`. No test covers the second try after an outage.
