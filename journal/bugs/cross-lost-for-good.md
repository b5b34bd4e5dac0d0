# One night without a column removed its crosses

**Found by** a model acting as an independent tester. The loss stayed at 0.4686 instead of 0.4397.

**Cause.** A model recorded only tonight's columns.

**Fix.** It also records absent columns and crosses, with their encodings, matrices and averages. Options and tables may go on naming them.

**Cost.** The model format gains `input.absent`.

**Tests.** `tests/bugs/columns/cross-lost-for-good.py`, and `src/submit/warm_start_test.cc`.
