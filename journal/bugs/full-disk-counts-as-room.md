# A full disk counted as room for a needed server

- **Found by:** A model acting as an independent tester.
- **How it showed:** A needed server was restarted on a full disk 24 times in 60 s. A worker that fitted elsewhere had the memory of the only sound machine.
- **Cause:** No machine was cleared while any would take the server.
- **Fix:** After three failures, the last by its disk, a machine without trouble is cleared for it.
- **Cost:** None measured.
- **Test:** `tests/bugs/placement/full-disk-counts-as-room.py`.
