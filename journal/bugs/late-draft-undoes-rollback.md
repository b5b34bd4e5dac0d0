# A late PUT let a publication undo a rollback

- **Found by:** A model acting as an independent tester.
- **How it showed:** A repeated PUT brought back the draft that `rollback` had removed, and the master's MOVE succeeded.
- **Cause:** The swap relies on a removed draft staying removed.
- **Fix:** The draft is uploaded under another name and moved to its own. To bring it back, a repeated PUT and a repeated MOVE would both have to arrive late, in that order, before the last MOVE.
- **Cost:** Five more small requests for each swap on a web server.
- **Test:** `tests/bugs/versions/late-draft-undoes-rollback.py`.
