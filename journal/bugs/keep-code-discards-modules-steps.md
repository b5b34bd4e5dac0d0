# An edited module discards its interrupted job

**Found by** a model that tried to break c0767bff. Under `--code`, a changed constant started a new job without a word, even with `--keep-code`.

**Cause.** The digest of the module's description was compared before the code was.

**Fix.** Where the code differs, that digest is not compared, so the rule of [teed-log-discards-saved-steps](teed-log-discards-saved-steps.md) applies.

**Cost.** None beyond that rule's.

**Tests.** `tests/bugs/trained-once/keep-code-discards-modules-steps.py`.
