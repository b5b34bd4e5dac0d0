# With L1 or L2, features that say the same still overshot

**Found by** [our own measurements](../alike-columns.md#left), and listed as a limit. With 1,000 alike `libsvm` features, `--l2 1` and `--l1 1` raised the loss from 0.530 to 0.552 and 0.559.

**Cause.** The gradients of alike features were scaled down only without a penalty, since the penalty would grow by the same factor.

**Fix.** They are scaled under a penalty too. The m alike features share one effect, so their L2 was 1 / m of one feature's, and the factor is at most about m. The script's losses are now 0.528, 0.528 and 0.525.
Held-out loss on 8,000 rows, without and with scaling, in one replay each:

| | `--l2 1` | `--l2 10` | `--l1 1` | `--l1 5` | `--l1 20` |
| --- | --- | --- | --- | --- | --- |
| 20 alike columns, and six others that matter | 0.3238, 0.3241 | 0.3325, 0.3332 | 0.3117, 0.3097 | 0.3127, 0.3116 | 0.3225, 0.3306 |
| 200, and those six | 0.3568, 0.3352 | 0.3563, 0.3446 | 0.3512, 0.3331 | 0.3378, 0.3376 | 0.3378, 0.3450 |
| 200 alone | 0.3273, 0.3228 | 0.3252, 0.3257 | 0.3292, 0.3275 | 0.3246, 0.3268 | 0.3205, 0.3265 |

Because of the last two columns, the scale now stays above (L1 / 10)², so an L1 of 10 or more trains as before. The table is from before that floor.

**Cost.** Up to 0.2% with L2, in the table. Input without alike features trains as before.

**Test.** `tests/bugs/learning/alike-columns-with-penalty.py`.
