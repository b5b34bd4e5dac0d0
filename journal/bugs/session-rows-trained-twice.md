# A grown file was trained twice if equal rows came together

**Found by** a model acting as an independent tester. Each visit gave about ten equal rows, the file grew by a tenth, and all of it was trained again.

**Cause.** To let new sorted nights pass, runs of a few groups of equal rows were left out of the sample. Visits look the same, and rows of few kinds are known only by their runs.

**Fix.** Every run is sampled again. Sixteen rows cannot tell a sorted file from one of visits, and training twice is the worse mistake.
The list of rare clicks, which came with that rule, stays: it lets nights with a row for each user pass.

**Cost.** Small nights that are sorted by their columns [can be refused again](sorted-night-taken-for-repeat.md).

**Test.** `tests/bugs/trained-once/session-rows-trained-twice.py`, which failed before.
