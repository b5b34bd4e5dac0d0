# A web server's limit on the rate stopped every swap

- **Found by:** A model acting as an independent tester.
- **How it showed:** `train` and `rollback` exited 1 when the server answered 429 above 50 requests a second.
- **Cause:** The MOVE that places a draft was never repeated, and always came straight after another request.
- **Fix:** It is repeated with the usual backoff, each time to a new name, so a late one still cannot bring back a draft. If the upload has gone, only the reply was lost, and nothing is repeated.
- **Cost:** None.
- **Test:** `tests/bugs/remote-storage/rate-limit-stops-every-swap.py`, which fails without the fix.
