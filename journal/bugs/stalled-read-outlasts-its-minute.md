# A stalled read was tried for five minutes

**Found by** a model acting as an independent tester.

**How it showed.** Against a server that took a GET and never answered, `predict` gave up after 308 s, where the manual says about a minute. Python's `predict` ignored Ctrl-C for as long.

**Cause.** Only the pauses between tries used up the minute, and each try stalled for 10 s. Python looked for an interruption only between outputs.

**Fix.** A read's tries count too, each for at most [one stall](replies-that-failed-jobs.md), so that a process that was paused still has its tries. Writes keep their patience: one try may rightly take a minute. Ctrl-C stops the waits of the scoring threads, which inherit the stop through `ForEachInParallel`. A file or a Parquet chunk that is being fetched ahead on a thread of its own may still use up its minute.

**Cost.** A server that hangs for one to five minutes now fails a read, as one that answers 503 for so long always did.

**Test.** `tests/bugs/remote-storage/stalled-read-outlasts-its-minute.py`.
