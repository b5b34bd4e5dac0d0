# Two writers both won the swap where listings are cached

- **Found by:** The journal, by reasoning.
- **How it showed:** With a preloaded library that makes listings late, a slow rename undid a confirmed rollback.
- **Cause:** A writer removes the drafts that it lists, and a cached listing lacked one.
- **Fix:** A listing counts only if it shows the writer's own new draft. The folder is opened again before the file is read, which makes an NFS client check its cached names. The swap uses neither `flock` nor flags of `renameat2`. It has not been run on real NFS, and a client that adds its own files to a stale listing defeated it until [a later fix](stale-listing-defeats-swap.md).
- **Cost:** A swap waits for a stale listing, for up to 70 s.
- **Test:** `tests/bugs/remote-storage/swap-on-nfs.py`, which fails without the fix.
