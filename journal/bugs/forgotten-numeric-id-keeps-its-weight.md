# A forgotten id kept its weight as a number

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** Ids that are given by rank are read as a number and as a category. A low id had a bucket of its own, and still scored at over twice the rate of an unseen one.

**Cause.** `forget` looked only at the category, and at the category's crosses.

**Fix.** It is refused, with `--categorical` as the remedy. Removing the bucket would change every other id in it, and the model does not record how many those are. So such a model cannot forget even a high id, which is the cost.

**Test.** `tests/bugs/forgetting/forgotten-numeric-id-keeps-its-weight.py`.
