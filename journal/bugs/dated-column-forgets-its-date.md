# A dated column forgot a date that was rare for one night

- **Found by:** A model acting as a tester.
- **How it showed:** The older of two dated rankers had 10%, 1% and then 4% of the rows. On the last of those nights the column was switched off.
- **Cause:** [The learnt dates](canary-switches-dated-column-off.md) were only the latest night's, so a date that came back was new.
- **Fix:** Earlier dates are kept too, up to 64 in all.
- **Cost:** Up to 64 dates in the model for each such column.
- **Test:** `ADateInItsValuesSwitchesNoColumnOff`, which took over from a script.
