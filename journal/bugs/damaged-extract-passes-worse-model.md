# One bit in an extract let a worse model pass

**Found by** a model acting as an independent tester. One weight of the previous model changed its sign in an upload. That model then looked bad, and one with 4% more loss replaced it.

**Cause.** Only an extract's sizes were checked. The extract that sets a deep model's level is read by the same code.

**Fix.** Extracts are sealed. The scorer reads the part itself where the seal is wrong.

**Cost.** 18 bytes and one hash for each extract.

**Test.** `tests/bugs/files/damaged-extract-passes-worse-model.py`.
