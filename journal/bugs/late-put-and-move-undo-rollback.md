# A late PUT and a late MOVE undid a rollback

- **Found by:** The journal, by reasoning.
- **How it showed:** Held-back copies of both requests brought back a draft that `rollback` had removed, and the master's last MOVE published it.
- **Cause:** The master used a draft although a repeated MOVE to its name was still on its way.
- **Fix:** That MOVE is sent once, on a connection of its own, since libcurl silently repeats requests on pooled ones. If the draft is not there afterwards, the swap starts over under a new name. A proxy that itself repeats both requests, and hides that, could still defeat this.
- **Cost:** One more connection for each swap on a web server.
- **Test:** `tests/bugs/versions/late-put-and-move-undo-rollback.py`, which fails without the fix.
