# A narrow layer left `deep` without its network

**Found by** a tester, which is a model: `--layers 256,128,1` was 6% worse in two of three seeds.

**Cause.** Embeddings start as zeros, so all rows look alike to the first steps. If a layer's few units are then inactive, they are so for every row, and no gradient ever passes them. Only the linear weights learn.

**Fix.** If no unit of a layer is active in a whole pass of 16 rows or more, each gets a small slope that raises it. The true gradient is zero there, so a network whose layers live trains as before. Refusing a last layer of 1 would have left those of 2 and 4.

Held-out log loss on 300,000 rows of `generate ads`, for four seeds:

| `--layers` | Before | Now |
| --- | --- | --- |
| 256,128 | 0.1242, 0.1241, 0.1241, 0.1242 | Not run again |
| 256,128,1 | 0.1267, 0.1267, 0.1245, 0.1267 | 0.1250, 0.1248, 0.1245, 0.1247 |
| 256,128,2 | 0.1267, 0.1269, 0.1248, 0.1267 | 0.1249, 0.1251, 0.1251, 0.1249 |
| 256,128,4 | 0.1251, 0.1248, 0.1249, 0.1268 | Not run again |

A slope seven times as large gave the same. So narrow a layer still costs about 0.5%, but no longer the network.

**Cost.** A pass looks for one active unit in each layer, and finds it among the first few.

**Test.** `tests/bugs/learning/narrow-layer-dies.py`.
