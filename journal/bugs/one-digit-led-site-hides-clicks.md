# One site that began with a digit let short lines hide their clicks

- **Found by:** A model acting as an independent tester.
- **How it showed:** With `9gag.com` among nine sites, 40 lines `1,ad7,1000` held 40,000 of 54,000 clicks, and the night was published.
- **Cause:** After any value that began with a digit, a number of any length passed for a [torn id](torn-id-counts-as-weight.md) of that column.
- **Fix:** The column notes the longest such start. Only a number that is no longer passes for a torn id.
- **Cost:** Beside `4399.com` or hexadecimal ids, `1000` still counts one click. Counting those lines too would refuse nights for their torn ids.
- **Test:** `tests/bugs/damaged-lines/one-digit-led-site-hides-clicks.py`, and `ALineThatCouldBeTornCountsAQuarterOfWhatTheNightMayLose`.
