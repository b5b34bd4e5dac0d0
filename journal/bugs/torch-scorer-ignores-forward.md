# After a rollback, a PyTorch model is scored by other code than trained it, with no error

**Found by** a model acting as an independent tester, at 3b752781. Version 1 divides a price by 100 in `forward`. The code is then edited to take its logarithm, and version 2 is trained. The operator rolls back. `nt.load` with the deployed code takes version 1 without a word, and its scores are far from those that version 1 gave.

**Cause,** as the code then was. nt.load (python/nightjar/torch/_scoring.py) checks tensors and columns, but nothing that depends on `forward`.

**Fix.** A model is published with its outputs for 16 made-up rows, which `load` must reproduce: see [the design](../pytorch-as-it-is.md#the-probe).

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/torch-scorer-ignores-forward.py`.
