# A module with 5 million frozen values is refused for having "over 16777216 values"

**Found by** a model acting as an independent tester, at 3b752781. The manual allows 16 million. This module has a frozen, pretrained table of 50,000 by 100, and 101 other values. It is refused with "the module has over 16777216 values, which all travel in each step", and neither half is true: a frozen table travels once. The advice, a nightjar.torch.Embedding, cannot hold pretrained values. A trained vector of over 1,048,576 values is refused too, as "its width".

**Cause,** as the code then was. src/learn/models/torch/kind.cc, CheckModuleOptions, counts the stored matrix, in which a constant has one value for each of its bytes: 4 for float32, and 8 for int64.

**Fix.** The limit counts the user's values. Constants are pulled in pieces, since 16 million of them exceed one read. A trained vector of over 1,048,576 values is folded into rows.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/frozen-values-count-fourfold.py`.
