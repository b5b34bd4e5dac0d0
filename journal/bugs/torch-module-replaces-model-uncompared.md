# A changed PyTorch module replaces a far better model, though the job has --eval

**Found by** a model acting as an independent tester, at 3b752781. The first job embeds `site`, which decides the clicks. The second has a slip in its code: it embeds `ad`, which says nothing, and is narrower. Both are scored on the same held-out file. The second exits 0 and becomes current, with a held-out loss that is 40% higher than in the last report.

**Cause,** as the code then was. the previous weights are scored only by tonight's code. If they do not fit it, `worse` is skipped, unless the job has --no-worse (CanScore, src/registry/gate/gate.cc).

**Fix.** After any change of code or params, `worse` also compares with the previous report: by the loss on the same held-out rows, and otherwise by the gain over a constant, of which 60% must remain. Both allow for chance.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/torch-module-replaces-model-uncompared.py`, and `ModelChecksTest.AnotherModuleIsHeldToThePreviousReport`.
