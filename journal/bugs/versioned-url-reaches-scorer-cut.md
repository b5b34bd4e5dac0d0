# A URL with a version reached the scorer cut

**Found by** a model acting as an independent tester. It was a regression of 7f5e5211: `nt.load` made its module with `http://v1.2` for the param `http://models/large@v1.2`.

**Cause.** [A token with a slash](token-with-slash-is-published.md) was suspected wherever a dot or a colon followed the `@`.

**Fix.** What follows must be a domain name, an IPv4 address or a name with a port, and the token must have a digit or a capital.

**Test.** `tests/bugs/security/versioned-url-reaches-scorer-cut.py` fails without the fix.

**Cost.** Not timed.
