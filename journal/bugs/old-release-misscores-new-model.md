# Release 0.2.0 scored some new models wrongly

**Found by** a model acting as an independent tester. Predictions were up to 0.4 off, with exit 0, for a list in a `[[matrix]]` table and for an `fm` that had gained a 65th column.

**Cause.** New fields changed which features a row has, but the format version was still 2, and 0.2.0 ignores unknown fields.

**Fix.** Just those models have version 3, which 0.2.0 refuses. So do models with a column of durations, or whose sample had a value that is now read differently, such as `7.50`.

**Cost.** Their scorers must be upgraded first. Version 2 still has the averages for unseen values, which 0.2.0 ignores.

**Since then** every new model has the latest version, which release 0.2.0 refuses. The rule that gave some models version 2 served only that release's readers, and is deleted with its script.
