# `deploy/storage.sh` took XFS and btrfs for synchronous

**Found by** a model acting as an independent tester, at 317b653. A power cut 3 s after exit code 0 lost a candidate on XFS, and a published night on btrfs. The script had given no warning.

**Cause.** `chattr +S` succeeds there, but only ext4 applies it to nginx's renames.

**Fix.** The script warns unless the folder is on ext4 or mounted with `-o sync`, and the manual says so. The loss itself remains a [limit of nginx](nginx-power-cut-loses-model.md), which cannot be asked to sync.

**Cost.** None.

**Test.** `tests/bugs/versions/storage-sh-unsynced-on-xfs.py`, which fails without the fix.
