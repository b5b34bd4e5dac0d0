# A token with an unescaped slash reaches the report (open)

**Found by** a model acting as an independent tester.

**Cause.** `https://TOKEN/REST@host/path` has the form of `https://hub/large@v1/path`, a URL without a login.

**Not built.** Hiding all before the `@` would also hide ordinary paths, and change the stored params by which an unfinished job is known. Write the slash as `%2F`.

**Test.** `tests/bugs/security/token-with-slash-is-published.py`, which is expected to fail.
