# The upgrade switches off a lopsided dated column

- **Found by:** A model acting as a tester.
- **How it showed:** Release 0.2.0 had learnt two dated rankers with 96% and 4% of the rows. After one more such night they scored alike.
- **Cause:** Its models have no [learnt dates](canary-switches-dated-column-off.md), so every date is new.
- **Fix:** [The guess is gone](lopsided-dated-column-never-learnt.md). The effect of 0.58 stays at 0.56.
- **Test:** `tests/bugs/columns/upgrade-switches-dated-column-off.py`.
