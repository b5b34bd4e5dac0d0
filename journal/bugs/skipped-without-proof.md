# A changed file was skipped where there was nothing to compare

**Found by** models acting as testers, at b86985e. A file changed but kept its size and time, and `train` exited 0, saying that the model held it. One had 1,054 labels corrected.

**Cause.** The code asked whether some digest showed a change, and took "no digest" for "no change". There was none in four cases:

| Case | Why |
| --- | --- |
| Another `--ignore`, a new column or a new type | The rows have other hashes. |
| A worker without a `Feed`, beyond 256 MiB | It leaves no digest of rows, and [those of bytes](own-parser-change-missed.md) had a limit. |
| A night of over 256 MiB that 0.2.0 trained | It hashed some blocks, and an equal time stood in for the rest. |
| A finished job whose model has lost its list of inputs | Only the stamps were left. |

**Fix.** `ProveUnchanged` asks the opposite question. Proof is the same inodes, S3's ETag, or an equal digest of the rows. Anything else exits 2, and says whether the file has changed or cannot be compared.
An equal digest proves the rows even if the columns have changed, so it is always tried. Inodes are now compared night by night, so that a command which names several untouched nights needs no reading.
The digests of bytes and 0.2.0's stamps are deleted.

**Not taken.** Digests of all bytes would have one process read the whole night at each submission. The digests without `key=value` folders would prove a few more reruns, but they also leave out a file's own column of that name.
To store each night's schema, and read the file again with that, would make the list of inputs grow by a schema a night, for a rare case.

**Cost.** In those four cases, a file that was only fetched again, or that is on a web server, now exits 2 and changes nothing.

**Tests.** `own-parser-change-missed.py` and `large-own-parser-change-missed.py` in `tests/bugs/trained-once`, `test_a_night_is_not_skipped_without_proof`, and `InputHistory.AnOldNightThatWasReadInPartProvesNoFile`.
