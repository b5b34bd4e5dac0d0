# A model with too narrow a range of amounts was published

**Found by** following [the same fault of `eval`](eval-prefers-model-with-narrower-range.md). A new series that could not predict large orders replaced one that could.

**Cause.** The gate cut the held-out amounts, and the previous model's predictions, to the new model's range.

**Fix.** Both models are held to the wider range.

**Test.** `tests/bugs/gate/model-with-narrower-range-is-published.py`.

**Cost.** None. A warm start has its parent's range.
