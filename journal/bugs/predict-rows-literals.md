# A feed's `7.50` scored as unseen in a built-in model

**Found by** [the journal](predict-rows-of-other-schema.md). A custom worker passed its `Rows` to a built-in model of the same file, and got other scores than the command.

**Cause.** A custom job keeps `7.50` and `7.5` apart, and a built-in model does not. `CheckSameEncoding` let that difference through, or no feed could have been scored.

**Fix.** A job that reads no literals encodes its sample both ways, and notes each column in which they differ. Its `Rows` are then refused by that column's name. Values too rare for the sample are still missed: to see them takes a mark from the vectorized parser.

**Cost.** A field is added to the model. A program that got wrong scores now gets an error.

**Test.** `tests/bugs/spelling/predict-rows-literals.py`, which fails without the fix.
