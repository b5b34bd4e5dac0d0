# A Job made by hand could train the wrong day

- **Found by:** The journal, by reasoning.
- **How it showed:** Its pod, replaced after midnight, would submit the next day.
- **Cause:** It took its day from the clock, and a pod cannot see when its Job was made.
- **Fix:** Its name must end in the day, as in `rerun-2027-01-31`. Otherwise it exits 2, if `nightly.data` has a date.
- **Cost:** Such Jobs need that name.
- **Test:** `tests/bugs/deployment/cronjob-skips-a-day.py`.
