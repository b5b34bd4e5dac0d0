# `rollback` beside `forget` skipped a sound version

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** `forget` removed a version's old parts while `rollback` verified them, so it went back by two.

**Cause.** A missing part counted as damage, although the version had new parts by then. `versions`, `promote` and the checks of a repeated command used the same two functions.

**Fix.** `CheckWhole` and `VerifyChecksums` read the version's file again after a failure, and go on with its revision.

**Test.** `tests/bugs/forgetting/rollback-beside-forget-skips-sound-version.py`.
