# An apostrophe kept a job with a new password from resuming

**Found by** a model acting as a tester of [an earlier fix](second-quoted-password-is-published.md). A YAML param had the word `team's` in a comment.

**Cause.** The apostrophe opened a quote, which the URL's own quote then closed.

**Fix.** An apostrophe between two letters opens nothing. One at the end of a word still does.

**Cost.** None.

**Test.** `tests/bugs/security/apostrophe-discards-steps.py`, which failed before.
