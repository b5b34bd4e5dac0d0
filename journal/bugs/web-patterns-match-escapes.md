# Patterns on a web server matched the escapes in names

**Found by** a model acting as an independent tester, at 317b653. `logs/*3*` trained all of `day=1` to `day=4` with exit code 0, and `day=[12]` found nothing.

**Cause.** nginx lists `day=1` as `day%3D1`, and the pattern was compared with that.

**Fix.** Names and patterns are compared without their escapes. An escaped wildcard stands for itself.

**Cost.** None.

**Test.** `tests/bugs/reading/web-patterns-match-escapes.py`, which fails without the fix.
