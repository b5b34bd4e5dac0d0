# A reordered later header was missed

- **Found by:** A model acting as an independent tester.
- **How it showed:** After `CLICK,AD,SITE`, ads were trained as sites.
- **Cause:** Names were compared byte for byte, and for ratings only up to the last column in use.
- **Fix:** `FindLaterHeader` matches names as everywhere else, and against the whole header.
- **Cost:** A hash of the first field of each scored row, and of two fields under `--positive`. It replaces a comparison with every field.
- **Test:** `tests/bugs/columns/later-header-missed.py`, and `src/input/plan/whole_input_test.cc`.
