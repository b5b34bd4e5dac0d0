# One slow sync kept a server from ever starting

- **Found by** the model that [made those syncs run side by side](slow-syncs-keep-servers-from-starting.md).
- **Showed:** a sync of the root folder took 14 s. Every successor of a killed server was replaced as silent.
- **Cause:** a server synced the folders above its own before its first report.
- **Fix:** they are synced in the background. `SyncNames` waits for them, and a replica calls that before it counts any file as durable. The wait is then part of its load, whose limit grows with each attempt.
- **Cost:** none. Where commits wait for the server, its first tries may still be cut off.
- **Test:** `tests/bugs/hangs/slow-sync-keeps-server-from-starting.py`.
