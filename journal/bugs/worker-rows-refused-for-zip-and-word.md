# A worker could not score its rows with a model that had zip codes

**Found by** a model acting as an independent tester.

**How it showed.** `model.predict(feed.read())` was refused, though both jobs had the same file and options.

**Cause.** An `lr` model and a custom job note the width of padded numbers in different fields, and only one was compared.

**Fix.** The same width in either field counts as the same encoding.

**Cost.** A short number that the worker's sample missed is not filled up.

**Test.** `tests/bugs/spelling/worker-rows-refused-for-zip-and-word.py`, which fails without the fix.
