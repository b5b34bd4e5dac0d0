# A promotion deleted versions by an outdated --keep

- **Found by:** A model acting as an independent tester.
- **How it showed:** Promoting a candidate with `--keep 1` deleted versions, though a later job had raised the number to 30.
- **Cause:** A promoted version's number replaced the folder's.
- **Fix:** A version that was withheld can only raise the number, also when it is promoted.
- **Cost:** Only a job that publishes by itself can lower `--keep`.
- **Test:** `tests/bugs/versions/promotion-obeys-outdated-keep.py`, which fails without the fix.
