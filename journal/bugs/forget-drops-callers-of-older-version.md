# `serve` dropped the callers of its older version after `forget`

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** A caller that lacked a new column got 400 for good once a user was forgotten.

**Cause.** The older version that `serve` kept for that caller held the forgotten values, so it was dropped, and nothing loaded its revision.

**Fix.** A scorer loads the revision of each version that it holds, also of one on which it stays because it cannot use the current one. For a moment it then holds up to four versions. `test_forget.py` has the second case.

**Test.** `tests/bugs/forgetting/forget-drops-callers-of-older-version.py`.
