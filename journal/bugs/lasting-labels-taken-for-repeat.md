# Two sources with lasting labels were taken for a repeat

**Found by** a model acting as an independent tester. A site and an app logged the same users with columns of their own, and a label that seldom changes. Every night after the first was refused.

**Cause.** Without its optional columns, a row is only its user and label. A new check for repeats compared those of each source with those of the other on earlier nights.

**Fix.** [That comparison](optional-column-hides-whole-file.md) was taken out.

**Cost.** The repeats that it found are trained twice again.

**Test.** `tests/bugs/trained-once/lasting-labels-taken-for-repeat.py`, which failed before.
