# An old night that had grown by damaged lines exited 0

**Found by** a model acting as a tester of the fixes, at e622a6e. The fix of old-night-again-refused-by-gate caused it.

**Cause.** The digest of a file's rows leaves damaged records out.

**Fix.** A file with any damaged record does not count as held there.

**Cost.** The gate may still refuse such a file when it is fetched again.

**Test.** `tests/bugs/trained-once/old-night-with-damaged-lines-is-held.py`, which fails without the fix.
