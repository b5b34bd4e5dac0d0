# A table with shared=False shares its rows, if another table of the module shares those columns

**Found by** a model acting as an independent tester, at 3b752781. A wide and deep module has nt.Embedding(["home", "away"], 4, shared=True) for its vectors, and nt.Embedding(["home", "away"], 1) for each side's own weight. The second table is not shared, yet home=x and away=x get one row in it. So the model cannot tell (x, y) from (y, x). The job exits 0 with no note, and both pairs score the same, where the true chances are 0.85 and 0.02.

**Cause,** as the code then was. src/learn/models/torch/kind.cc, AddModuleInput, turns one table's `shared` into the input's `shares`, which changes the columns' features for every table. ModuleBatch::AddColumn in module_batch.cc then takes those features as the keys of the other table too.

**Fix.** An unshared table mixes the column's name into the keys of any column that another table shares. A series that release 0.4.0 began keeps its keys, and so its shared rows, until it is trained anew.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/unshared-table-shares-rows.py`.
