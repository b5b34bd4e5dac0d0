# `eval` preferred the model with the narrower range

**Found by** a model acting as a tester. It called a model with a fifth of the squared error surely worse.

**Cause.** Each model's loss was taken against the amount as that model had cut it.

**Fix.** Both are held to one amount, cut to the wider range. The difference now equals that of the true errors.

**Test.** `tests/bugs/gate/eval-prefers-model-with-narrower-range.py`.

**Cost.** Where ranges differ, `DIFFERENCE` is no longer the difference of the two printed deviances.
