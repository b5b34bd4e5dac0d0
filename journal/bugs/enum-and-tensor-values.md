# An integer enum scored by its name, and some tensors raised PyTorch's error

**Found by** a model acting as a tester, as leads.

**Cause.** A subclass of `int` was spelt by `str`, which is `Ad.A` for an `(int, Enum)`. A tensor went to NumPy unguarded, which fails if it needs gradients or holds bfloat16.

**Fix.** An integer that does not print as digits is refused, as a plain `Enum` is: `csv.writer` logs its name, and `json.dumps` its number. A tensor is detached first, and one that NumPy still cannot read raises `nightjar.Error` with the column's name.

**Test.** `tests/cluster/test_containers.py`.
