# An S3 key id was cut at its colon

**Found by** a model acting as a tester. With the id `tenant:key`, every request got 403.

**Cause.** The id and the secret were joined by a colon, as libcurl once wanted them, and split again for signing.

**Fix.** They are two fields.

**Test.** `tests/bugs/input-meaning/access-key-with-colon-is-cut.py`.
