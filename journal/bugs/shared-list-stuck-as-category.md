# A shared list that began empty stayed a category

**Found by** a model acting as an independent tester.

**How it showed.** Under `--share`, each whole list became one category for good.

**Cause.** `SharedEncodings` gave a type to a column without values.

**Fix.** Such a column has no type until it is in use, like any other. It keeps its table.

**Test.** `tests/bugs/spelling/shared-list-stuck-as-category.py`, which failed without the fix.
