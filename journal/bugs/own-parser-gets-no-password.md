# A worker that parses its own input gets no password

**Found by** a model acting as an independent tester. `await_grant` gave each URL without its login, so the server answered 401.

**Cause.** `ToGrant` handed on the stored URL.

**Fix.** It puts the login back, as a `Feed` does for its requests.

**Cost.** None.

**Tests.** `tests/bugs/security/own-parser-gets-no-password.py`.
