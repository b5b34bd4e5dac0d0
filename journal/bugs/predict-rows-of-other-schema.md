# A feed's rows were scored under the model's schema

**Found by** a model acting as an independent tester, at 71d9c1c. A worker passed its `Rows` to a built-in model of the same file. All 20,000 scores differed from the command's, since one job read `price` as a number and the other as a category.

**Cause.** `Rows` hold hashed features, with no trace of the schema that made them, and only their shape was checked.

**Fix.** Python's `Rows` carry their schema, and `CheckSameEncoding` refuses them by the column that differs. That custom workers keep `7.50` and `7.5` apart is [checked on a sample](predict-rows-literals.md).

**Cost.** A program that got wrong scores now gets an error.

**Test.** `tests/bugs/serving/predict-rows-of-other-schema.py`, which fails without the fix.
