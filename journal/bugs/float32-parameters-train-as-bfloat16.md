# With bfloat16=False, training still sees every matrix rounded to bfloat16, and scoring does not

**Found by** a model acting as an independent tester, at 3b752781. A module learns the places of two shops, as a float32 parameter of shape (2, 2), which starts at the true latitudes and longitudes. In training, `forward` never sees those: 139.69 is 140 and 135.5 is 136, since bfloat16 has only whole numbers there. The servers apply those gradients to the exact values, and the scorer uses the exact values. The job exits 0 with a held-out loss that is far above that of the same module with the same four numbers in a vector. A float64 matrix is rounded alike. No page says that parameters are rounded.

**Cause,** as the code then was. src/learn/models/torch/module_batch.cc, ModuleBatch::Seal, pulls and pushes every trained tensor with more than one row as bfloat16, whatever its type and the option.

**Fix.** Parameters are always pulled as float32, also with `bfloat16=True`, since autocast rounds only the inputs of some operations. Gradients of matrices are still pushed as bfloat16. Pulls of matrices take twice the bytes.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/float32-parameters-train-as-bfloat16.py`, and `tests/cluster/test_odd_modules.py`.
