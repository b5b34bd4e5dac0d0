# A repeated `libsvm` index still paired with itself, unless the first sample had one

**Found by** reading what [the first fix](repeated-items-unsettle-training.md) had left. In the script, repeats begin on the second night, and the loss is 0.252 where the same rows with summed values give 0.206.

**Cause.** A series added repeats up only if its first night's sample showed one. A sample proves no absence.

**Fix.** Every job of `fm` adds them up, warm starts of older series too. Stored models score as before. The script's two losses now agree within 0.1%.

**Cost.** `fm` on `libsvm` always searches its rows for repeats. That was not timed; for lists it takes 2.5% of `lr`'s time. Rows without repeats train and score as before.

**What remains.** A sum of 48 costs 3% of loss where the repeats mean nothing: `repeated-index-unsettles-factors.py`. Counting the index once would mend that, and break hashed features, which must add up.

**Test.** `tests/bugs/learning/repeated-libsvm-index-unsettles-fm.py`.
