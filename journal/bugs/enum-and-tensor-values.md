# An integer enum scored by its name, and some tensors raised PyTorch's error

**Found by** a model acting as a tester, as leads.

**Cause.** A subclass of `int` was spelt by `str`, which is `Ad.A` for an `(int, Enum)`. A tensor went to NumPy unguarded, which fails if it needs gradients or holds bfloat16.

**Fix.** An integer that does not print as digits is refused, as a plain `Enum` is: `csv.writer` logs its name, and `json.dumps` its number. A tensor is detached first, and one that NumPy still cannot read raises `nightjar.Error` with the column's name.

**Test.** `tests/cluster/test_containers.py`.

## Lists within lists, and values that can be iterated

**Found by** a second model acting as a tester. A history of the shape (rows, items, 1) scored as unknown items, and one `IPv6Network` used up all memory.

**Cause.** Any value that can be iterated was read as a list first. Whether its column takes lists was asked afterwards, and nesting was refused only from a depth of 8.

**Fix.** Both are asked before the first item is read. A network is spelt as its text, as an address is.

**Tests.** `nested-list-scores-as-unseen.py`, `subnet-as-value-exhausts-memory.py` and `int-enum-scores-as-unseen.py`, in `tests/bugs/callers`.
