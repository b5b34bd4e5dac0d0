# `replay` refused to go on from a rollback to a model of 0.1.0

**Found by** a tester (a model).

**How it showed.** It said that the current model did not descend from itself.

**Cause.** Two functions tested descent, and only one knew that such a model has no list of nights.

**Fix.** There is one test now.

**Test.** `tests/bugs/versions/replay-refuses-rollback-to-oldest-release.py`.
