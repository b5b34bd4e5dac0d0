# Some unescaped passwords in URLs were printed

**Found by** a model acting as an independent tester. They showed in messages, in metrics and in `ps`.

**Cause.** In `http://svc:a@b/c@host/`, nothing tells whether the password is `a` or `a@b/c`. The first was assumed, and the rest taken for a host and a path.

**Fix.** A URL with a login or a port, and an `@` in its path, is refused without being shown. That holds on the command line and in job files.

**Cost.** Such a path must spell its `@` as `%40`.

**Test.** `tests/bugs/security/password-with-at-and-slash-leaks.py`, which fails without the fix.
