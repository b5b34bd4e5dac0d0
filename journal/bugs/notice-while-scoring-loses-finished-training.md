# A notice during scoring lost the training

**Found by** a tester, which is a model.

**How it showed.** A ring got notice while the job scored held-out rows. All 30,000 rows were trained again.

**Cause.** Cuts were made only during training.

**Fix.** A last cut is made until the job begins to publish. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-while-scoring-loses-finished-training.py`.
