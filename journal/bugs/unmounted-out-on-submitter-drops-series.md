# A submitter without the share replaced the series

- **Found by:** A model acting as an independent tester.
- **How it showed:** The agents published a cold model over the warm one.
- **Cause:** See [empty-out-at-submission-loses-nights](empty-out-at-submission-loses-nights.md).
- **Fix:** The same. The first master checks for the list, so the job fails at once. The script already held, with a failure after training.
- **Cost:** None.
- **Test:** `tests/bugs/versions/unmounted-out-on-submitter-drops-series.py`.
