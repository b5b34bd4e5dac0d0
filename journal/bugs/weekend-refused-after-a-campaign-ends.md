# A weekend was refused after a campaign ended

**Found by** a model acting as a tester. `slices` said that the column's other values behaved differently.

**Cause.** Any move of the remaining values against the lost one's counted as a shift of positions.

**Fix.** A move of over twice what the lost value explains is the night's own. A milder weekend can still be refused.

**Test.** `tests/bugs/gate/weekend-refused-after-a-campaign-ends.py`.

**Cost.** None.
