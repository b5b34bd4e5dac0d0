# A job hung if etcd was lost as it ended, and then restored

- **Found by:** A model acting as an independent tester.
- **How it showed:** Status said `running`, with silent servers, and masters were elected without end.
- **Cause:** A master's dismissal ended each agent's session. The restored record named the same run, so the ended sessions stayed, and never reported to a master.
- **Fix:** An agent whose session has ended joins the job again when the store names another master for it.
- **Cost:** None.
- **Test:** `tests/bugs/store/restored-etcd-after-end-hangs.py`, which fails without the fix.
