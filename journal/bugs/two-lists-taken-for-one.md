# `deep` took two lists for one

**Found by** a model acting as an independent tester.

**How it showed.** With the names `slot46` and `slot67`, exchanging the lists changed no score.

**Cause.** An item carries 16 bits of its column's name, and only PyTorch jobs checked that those differ.

**Fix.** The check moved to where items are tagged, and so covers crosses and every model. It names both columns. New tags would have moved stored weights.

An absent column does not count. Otherwise a series could not follow the advice to rename one, since the old name stays on as absent.

**Test.** `tests/bugs/spelling/two-lists-taken-for-one.py`, which failed without the fix.
