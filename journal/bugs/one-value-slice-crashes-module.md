# A module cannot be trained if a buffer is a slice with one value, such as a column of a one-row table

**Found by** a model acting as an independent tester, at 3b752781. The module keeps its numeric columns' means and deviations in a table, and registers `table[:, 0]` and `table[:, 1]` as buffers. With two columns it trains. With one, `run` exits 2 after a traceback in Nightjar's own code: "self.stride(-1) must be 1 to view Float as Byte". No tensor is named.

**Cause,** as the code then was. python/nightjar/torch/_tensors.py, Constant._bytes. A tensor of one value counts as contiguous whatever its stride, so contiguous() leaves the stride at 2, and view(torch.uint8) throws.

**Fix.** The bytes are taken from a view whose stride is set to 1.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/one-value-slice-crashes-module.py`, and `tests/cluster/test_odd_modules.py`.
