# A bad sector changed a loaded model's scores

**Found by:** a model that acted as an independent tester.

**How it showed.** After a scorer had loaded a `deep` model, 4 KB of a part were zeroed beneath the file system, and the kernel reclaimed the part's pages. 619 of 3,000 scores changed, with no error. Release 0.4.0 scored from a checked copy.

**Cause.** A file is checked once. The kernel reads a reclaimed page of a mapping from the disk again, and a lease knows nothing of the disk.

**Fix.** A mapping is locked in memory before its file is checked, and a forked child locks it again. A file that cannot be locked is copied. The commands always copy, as in 0.4.0, because locking a whole model for a few rows could exhaust a small machine.
A checksum for each page would have to be tested at each look-up, since nothing tells a process that a page was read again.

**Cost.** Sharing now takes `CAP_IPC_LOCK` or a raised `ulimit -l`, which the systemd unit sets. A machine holds both versions during a change to a whole one, once for all of its scorers. `predict` builds its filter again.

**Test.** `tests/bugs/serving/bad-sector-changes-mapped-scores.py`.
