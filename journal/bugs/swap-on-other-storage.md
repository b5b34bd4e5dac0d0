# Two writers both won the swap on S3 that ignores conditions

- **Found by:** The journal, by reasoning.
- **How it showed:** A slow write of `report.json` undid a confirmed rollback.
- **Cause:** The probe checked that conditional writes are taken, but not that they are kept.
- **Fix:** It sends two writes that must fail, and refuses the storage if either succeeds. Nothing else can stop a write that is already on its way. The same race on NFS is [swap-on-nfs](swap-on-nfs.md).
- **Cost:** Such storage can no longer be `--out`. Three more requests at submission.
- **Test:** `tests/bugs/remote-storage/swap-on-other-storage.py`.
