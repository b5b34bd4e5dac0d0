# A night was refused for renaming its label

**Found by** a model acting as an independent tester of d559cbc8. The check `uncompared` refused it, though no hash depends on that name.

**Cause.** [The files were read](overlap-unseen-after-column-change.md) under the parent's spec, which asks for the old name.

**Fix.** If that fails, they are read with tonight's names for the label, weight and trials.

**Test.** `tests/bugs/trained-once/renamed-label-is-refused.py`.
