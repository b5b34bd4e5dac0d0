# A false 404 deleted a kept version

- **Found by:** The journal, by reasoning.
- **How it showed:** A web server denied a version's file, or gave it as empty, around a swap. Its parts were removed.
- **Cause:** One answer proved that a file was gone.
- **Fix:** A file is gone only if two readings and a new listing agree. Otherwise it counts as damaged, and keeps its place. While a version that the history lists is unread, no unknown part is removed. A part or a list of inputs is asked for twice.
- **Cost:** One more request for each absent file. A version's file that a loss of power emptied stays until it is too old to keep.
- **Test:** `tests/bugs/versions/false-404-deletes-version.py`, which fails without the fix.
