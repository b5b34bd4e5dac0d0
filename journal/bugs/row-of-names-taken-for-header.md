# A first row that held columns' names was taken for a header

**Found by** a model acting as an independent tester. Under `--columns click,query,page,user`, the row `click,page,query,u0` was not trained, and `predict` printed 4,999 scores for 5,000 rows.

**Cause.** The first 8 KiB were searched for signs of a row or a header, such as values that come back in their fields. Each such sign had been added for one file, and another file always defeated them.

**Fix.** Only the line itself counts. With all of the given names it is a header, and with fewer than two it is a row. Anything between is refused until `--header` settles it, unless its width shows that it is no row. `--header no` also stops the search for later headers, which would have refused the same row in the middle of a file. The 116 lines of signs are gone.

**Cost.** Files that the signs read rightly, such as one that begins `click,mobile,u0` under `click,mobile,user`, now need `--header no`.

**What stays.** A row that consists of all the names is read as a header, and a header with one known name as a row, unless `--header` is given.

**Test.** `tests/bugs/columns/row-of-names-taken-for-header.py`, and `WholeInput.AFirstLineIsAHeaderOrARowOrRefused`.
