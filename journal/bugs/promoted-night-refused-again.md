# Nights like a promoted one were refused again

**Found by** a model acting as an independent tester. Training was downsampled on purpose, and `calibration` and `constant` refused every night, though each was promoted.

**Cause.** The checks that need no parent knew nothing of it.

**Fix.** A night records by how much it failed `calibration`, `constant`, `lost-clicks`, or the limit of damaged held-out lines. If it is published all the same, later nights may have up to 1.5 times that fault, in the same direction.
They list it under `gate.accepted`, and pass on the size that the user overruled and not their own, so the limit cannot creep.
Rows with only one label are still refused each time: they teach or show nothing, and a second such night is more likely an outage that goes on.

**Cost.** One added field.

**Test.** `tests/bugs/trained-once/promoted-night-refused-again.py`, and `test_a_promoted_calibration_passes_but_does_not_creep` in `tests/cluster/test_gate_learning.py`, whose second night exited 3 before.
