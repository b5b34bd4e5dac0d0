# A stale listing let a publication undo a rollback

**Found by** a model, by reasoning, as what [an earlier fix](swap-on-nfs.md) left. With a preloaded library that hides another machine's draft from listings, a slow rename undid a confirmed rollback.

**Cause.** A writer removed only the drafts that it could list.

**Fix.** A draft now lies in a folder of its own, which its writer renames to one name that all writers share. A rename onto a folder fails while that has a file, and on NFS the server decides this. So a writer goes on only when the earlier draft is gone, and a stale listing can only delay it, or fail it after 70 s.

It has not been run on real NFS. A writer of release 0.4.0 is still found only by a listing. That release fails on a folder that a crashed writer has left, until `.draft-of-*` is removed.

**Cost.** One more folder, rename and sync for each swap. Not measured.

**Test.** `tests/bugs/remote-storage/stale-listing-defeats-swap.py`, which failed before. It now also hides the file inside that folder, from its first 50 listings.
