# Passwords after a quote, or after escaped slashes, reached the report

**Found by** a model acting as an independent tester of a1aed624. A param had two URLs with the password `Abc',x`, and `report.json` and the store showed the second. They also showed any password in JSON that had `:\/\/`.

**Cause.** Any earlier quote [passed for an opening one](quote-in-password-is-published.md), even in a password or if it was closed. Only `://` began a URL.

**Fix.** Quotes are followed through the text outside logins, and only one that is still open can end a URL. `:\/\/` begins a URL too.

**What stays.** A token without a user or a colon that has an unescaped `/` reads as a host and a path, and is shown.

**Cost.** None.

**Test.** `tests/bugs/security/second-quoted-password-is-published.py`, and `LoginsTest`.
