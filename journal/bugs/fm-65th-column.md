# A 65th column discarded `fm`'s pair weights

**Found by** a model acting as an independent tester. The loss went from 0.469 to 0.525.

**Cause.** Tonight's number of columns decided whether each is a field.

**Fix.** A warm start keeps its parent's choice, in both directions.

**Cost.** The model format gains `input.fields`. A model that grows far beyond 64 columns pays for all their pairs.

**Tests.** `tests/bugs/columns/fm-65th-column.py`, and `src/submit/warm_start_test.cc`.
