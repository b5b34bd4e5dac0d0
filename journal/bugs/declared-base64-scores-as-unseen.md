# `serve` scored base64 as if it were the value

**Found by** a model acting as an independent tester.

**How it showed.** A client of MLServer marked an input with `content_type: base64`. Every value scored as unseen, with status 200.

**Cause.** The parser skipped every parameter of an input but `binary_data_size`.

**Fix.** Any `content_type` but `str`, `np`, `pd` and `datetime`, which leave values as they are, gets status 400. Decoding was not chosen, since the protocol does not define that parameter, and `BYTES` can already carry any value.

**Test.** `tests/bugs/serving/declared-base64-scores-as-unseen.py`, which failed without the fix.
