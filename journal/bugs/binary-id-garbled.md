# `predict --with` garbled binary ids

**Found by** a model acting as a tester.

**How it showed.** An id that began with a zero byte lost its first five bytes.

**Cause.** A stored list is passed on as a text that begins with a zero byte, and the encoder unpacked any such text. Binary ids also lost bytes that look like padding.

**Fix.** The Parquet parser joins a kept list, since it knows that the column is one. Messages unpack only a text that packs back to itself. A kept value that is not text keeps its padding.

**Test.** `tests/bugs/callers/binary-id-with-zero-byte-is-garbled.py`, which now has ids that begin with a space too.
