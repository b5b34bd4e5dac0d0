# A restored --state folder ruined a published model

- **Found by:** A model acting as an independent tester.
- **How it showed:** `train` resumed a job that had published, and exited 0 with a model that did not load.
- **Cause:** See [restored-etcd-overwrites-model](restored-etcd-overwrites-model.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `tests/bugs/store/restored-state-overwrites-model.py`.
