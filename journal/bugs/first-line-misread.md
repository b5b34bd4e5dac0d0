# A header with one known name was scored as a row

**Found by** a model acting as an independent tester.

**How it showed.** Under `--columns site,ad`, the header `site,ad_id` got a score, so every score was one line late.

**Cause.** A first line needed two of the given names to be in doubt.

**Fix.** One name in its own column is enough for a refusal, which `--header` settles. A label of `--positive` does not count, nor does a value that the next lines repeat, since `click` in the column `click` is ordinary.

**Test.** `tests/bugs/spelling/first-line-misread.py`, which failed without the fix.
