# A list's items ignored its `[[matrix]]` table

**Found by** a model acting as an independent tester. Half of the tags had weights under an L1 of a million.

**Cause.** The sparse part of a row does not say which column an item is from, so items were dealt to all matrices.

**Fix.** Where a model's first list has a table, items carry a 16-bit tag of their column, which picks the matrix. Earlier models keep their items where they are.

**Cost.** Such items have other features, marked by `tags_items`, which earlier releases cannot score.

**Tests.** `tests/bugs/columns/list-ignores-its-matrix.py`, and `src/submit/warm_start_test.cc`.
