# Storage that takes over 15 s for each GET cannot be trained from

**Open.** The model that [lengthened the tries of a read](replies-that-failed-jobs.md) recorded it, and `tests/bugs/hangs/slow-storage-cannot-train.py` shows it.

A worker's first try of a read ends after 15 s, and so does the master's patience with a worker that gets no input. Each successor starts over.
At 17 s a GET, the worker would need 32 s for its second try. A limit that long would break the promise of 30 s after a read that really hangs. So no change was made.
A fix must pass what earlier attempts have learnt about the storage on to their successor.
