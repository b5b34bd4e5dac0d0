# A module gets the wrong items from a list in brackets, and its scorer then disagrees with itself

**Found by** a model acting as an independent tester, at 3b752781. The logs have JSON lists, such as ["Paris, TX", "golf"]. The manual says that in brackets a quoted item may hold the separator, and that nulls are dropped. `train` does so. A module instead gets three items, `"Paris`, `TX"` and `golf`, and a null is an item. The scorer reads a Python list, a data frame or Parquet rightly, so there "Paris, TX" was never seen. The same row scores 0.6 from a CSV file and under 0.2 as a list, with no error. JSON's \\u escapes, and NumPy's ['a' 'b'], are misread too.

**Cause,** as the code then was. src/data/input/schema/schema.cc, ChooseEncodings, sets `reads_literals` from `infers_types`, which Torch::traits turns off. ColumnEncoder::VisitItems then splits at every separator.

**Fix.** Every new declared list reads literals, for custom workers and counts too. A column that a model already has keeps its encoding, since its items' rows must stay where they are.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/module-misreads-lists-in-brackets.py`.
