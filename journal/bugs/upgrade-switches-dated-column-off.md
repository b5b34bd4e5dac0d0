# The upgrade switches off a lopsided dated column

- **Found by:** A model acting as a tester.
- **How it showed:** Release 0.2.0 had learnt two dated rankers with 96% and 4% of the rows. After one more such night they scored alike.
- **Cause:** Its models have no [learnt dates](canary-switches-dated-column-off.md), so every date is new.
- **Still open:** No fix was tried. Taking the first night's dates as learnt would also keep a column of daily batches that 0.2.0 learnt from a history. Telling the two apart needs 0.2.0's rule beside the present one. Give `--categorical`.
- **Test:** `tests/bugs/columns/upgrade-switches-dated-column-off.py`, which is expected to fail.
