# `forget` missed a cross that the series had dropped

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** After `--cross none`, `forget` exited 0, and the user's crossed weights counted again once the cross was back.

**Cause.** A warm start copies all rows, but the model kept no record of features that it no longer read. The same held for all columns of borrowed tables that the new model lacked.

**Fix.** The series lists such features as retired. `forget` removes a retired column's rows, and refuses a retired cross. For older models it reads the crosses from the recorded options of their nights. The refusal lasts for the whole series, even after the cross's rows have expired.

**Test.** `tests/bugs/forgetting/forget-misses-dropped-cross.py`.
