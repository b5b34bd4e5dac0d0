# A password with a quote reached the report

**Found by** a model acting as an independent tester of 81dfb290. A param's password had `',` in it, and `report.json` showed the whole URL.

**Cause.** [A quote before a comma ended a URL](json-param-resumes-another-job.md), so the `@` was not seen.

**Fix.** A quote ends a URL only if such a quote came before the URL, and no backslash escapes it.

**Test.** `tests/bugs/security/quote-in-password-is-published.py`, and `LoginsTest`.
