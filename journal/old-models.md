# One converter for old model folders

**Problem.** Cases for releases 0.1.0 and 0.2.0 stood in the gate, the submitter, the manifest and the publisher. Whoever changed one of those had to know three formats.

| Option | Outcome |
| --- | --- |
| Stop comparing rows with 0.2.0's nights, and ask the user once | It saves about 1,000 lines, but a copy of an old night would be trained twice. Not taken then, but [taken later](row-ids.md#nights-that-old-releases-did-not-record). |
| Convert an old night's hashes to today's fingerprint | Impossible without its files, which may be gone. |
| **Keep them, behind `registry/model_io/upgrade/upgrade.h`** | Reports and jobs are converted as they are opened. For old nights, the input is hashed in the old way too, and the answer comes back in today's terms. No other code names a field of 0.2.0. |

The scoring library needs only the report's conversion, and has no cluster's records, so that part is a header of its own.

What served only old *programs* is deleted: a model no longer gets format version 2 where 0.2.0 could score it.
The report's checksum still leaves out what 0.2.0's rollback would change, since stored reports have that checksum.
