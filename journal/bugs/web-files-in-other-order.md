# A web server's files came in another order than its disk's

**Found by** a model acting as a tester, as a lead.

**Cause.** Files were sorted by their URLs, in which `a:b` is `a%3Ab`. So `predict` printed the rows of a folder in another order.

**Fix.** Web URLs are sorted without their escapes.

**Test.** `tests/bugs/input-meaning/same-logs-mean-the-same-everywhere.py`, which failed on this before.
