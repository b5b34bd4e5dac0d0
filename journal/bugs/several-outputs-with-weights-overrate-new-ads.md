# Several outputs with weights overrated new ads

**Found by** a model acting as a tester. New ads were scored at 1.72 times their clicks.

**Cause.** Each output's first bias came from a sample of labels that ignored the weights, and the known ads' embeddings made up the difference.

**Fix.** That sample has weights. The figure is 0.92.

**Test.** `tests/bugs/weights/several-outputs-with-weights-overrate-new-ads.py`.

**Cost.** None.
