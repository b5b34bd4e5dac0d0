# A piece's password is published from a traceback

**Found by** a model that tried to break c0767bff. `urlopen(piece.url)` takes the login for a port, and its error quotes `PASSWORD@host` with no scheme. That reached `report.json`.

**Cause.** The fix of [own-parser-gets-no-password](own-parser-gets-no-password.md) put the login into a piece's URL, and `HideLogins` knows only the shape of a URL.

**Fix.** What a process printed goes through `HidePasswords`, which also removes each of the job's own passwords before an `@`. Agents import them for that.

**Cost.** A worker that passes such a URL to urllib must split the login off. The changelog says so.

**Tests.** `tests/bugs/security/own-parser-publishes-password.py`.
