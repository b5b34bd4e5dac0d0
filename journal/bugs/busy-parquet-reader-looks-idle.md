# A worker that waited for its Parquet reader was cut off every time

**Found by** a model reading the code. If the reader's process computed for over 20 s on one page, each attempt was replaced as hung, and the job never ended.

**Cause.** The [limit for a step that does not compute](long-step-then-hang.md) looked only at the worker's own process, and does not grow for a built-in worker. A split's first pages were worse off: decoding them counted as a wait for storage, which never gets over 15 s.

**Fix.** The reader's processor time counts as the worker's, and a wait for the reader is no wait for storage.

**Cost.** A reader that spins for ever is treated like a worker that does.

**Test.** `tests/bugs/hangs/busy-parquet-reader-looks-idle.py`.
