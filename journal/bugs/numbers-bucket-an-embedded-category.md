# An embedded column stops being a category when nt.Numbers also reads it, and its values share rows

**Found by** a model acting as an independent tester, at 3b752781. A module embeds `size`, a whole number from 1 to 400, and also reads its raw value. The job file declares no type, so the manual says that the embedded column is a category. It is bucketed: the 400 values get a few dozen rows, and neighbours whose true chances are 0.05 and 0.5 score alike. The job exits 0.

**Cause,** as the code then was. src/learn/models/torch/kind.cc, AddModuleInput, adds the columns of Numbers to the input's `numeric`, which also changes what the tables get.

**Fix.** With `categorical` in the job file, the table now gets the category and `Numbers` the raw value. With `numeric`, the table gets buckets. With neither, a new series is refused: a silent change to categories would have spoilt the programs that embed a price. An existing series keeps its buckets.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/numbers-bucket-an-embedded-category.py`, and `tests/cluster/test_odd_modules.py`.
