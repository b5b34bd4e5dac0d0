# `forget` missed UUIDs that the logs held as bytes

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** It exited 0 and removed nothing.

**Cause.** Each line of the list was hashed as it was, and a line cannot hold arbitrary bytes.

**Fix.** A value is also forgotten in the spellings that are surely the same value and that the column has shown: a UUID's forms, bytes from hexadecimal, escapes or base64, and Latin-1. A spelling that may be another value, such as `007` for `7`, is refused. Our first version took it for the same, which could erase the wrong user. `test_forget.py` has six more spellings.

**Test.** `tests/bugs/forgetting/forget-misses-binary-uuids.py`.
