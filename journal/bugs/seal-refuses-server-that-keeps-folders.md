# A web server that answers a folder's DELETE with 404 was refused

**Found by** a model acting as a tester of [the seal](repeated-put-and-move-undo-rollback.md).

**Cause.** The 404 counted as success, so the folder that was still there seemed to come from a repeated PUT. Every try of the swap was aborted.

**Fix.** After three 404s, each followed by a refused seal, the writer goes on without the seal. A server that confirms the DELETE is treated as before.

**Cost.** Four more requests for each swap on such a server. A proxy that repeats the DELETE and then the PUT just before the seal, three times in a row, looks the same, and that draft stays unsealed.

**Test.** `tests/cluster/test_web_drafts.py`. The two cases with a 404 failed before.
