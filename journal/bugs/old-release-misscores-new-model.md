# Release 0.2.0 scored some new models wrongly

**Found by** a model acting as an independent tester. Predictions were up to 0.4 off, with exit 0, for a list in a `[[matrix]]` table and for an `fm` that had gained a 65th column.

**Cause.** New fields changed which features a row has, but the format version was still 2, and 0.2.0 ignores unknown fields.

**Fix.** Just those models have version 3, which 0.2.0 refuses. So do models with a column of durations, or whose sample had a value that is now read differently, such as `7.50`.

**Cost.** Their scorers must be upgraded first. Version 2 still has the averages for unseen values, which 0.2.0 ignores.

**Since then** every new model has version 3 or later, which release 0.2.0 refuses. The rule that gave some models version 2 served only that release's readers, and is deleted with its script.

**Again, with version 4.** A model acting as a tester ran release 0.3.0's `predict` on new models. It refused those with day levels, lists or a network, and scored added cuts alike. Two kinds still had version 3:

- A CSV category that had seen `4.1` but not `4.10`. For a scored `4.10`, the old release gave 0.758 where the new gives 0.637. The version had followed the training sample, which says nothing of scored rows. Every CSV model with a category now has version 4.
  Giving it to every model would be shorter, but would stop old scorers of Criteo, ratings and `libsvm` models, which they score alike.
- A custom matrix with `init-scale`, whose untouched rows the old release serves as zeros. This one was found by reading.

**From version 6 on,** every model has the current version. Choosing the oldest version that a scorer could read had gone wrong three times, and saved users only the step of upgrading their scorers first. `tests/cluster/test_format_version.py` checks the number.
