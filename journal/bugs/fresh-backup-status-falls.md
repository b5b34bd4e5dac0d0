# A backup of etcd that was under a second old let status fall

- **Found by:** The journal, by reasoning.
- **How it showed:** After a power cut and a restore, the job went on, and a clock fell from 104 to 74.
- **Cause:** The agents that count the master's saves were told twice a second, so a status could show a save that none knew of.
- **Fix:** Before it answers, the master tells all of them, and waits until their disks have the count. It waits 0.5 s at most, so that a hung machine cannot silence status. A restore can therefore still pass if the first of them to report was that slow, or out of touch, just before the cut.
- **Cost:** Each status takes a round trip and a synced write on up to three machines, or 0.5 s while one of them hangs.
- **Test:** `tests/bugs/reporting/fresh-backup-status-falls.py`, which failed in 2 runs of 3 without the fix.
