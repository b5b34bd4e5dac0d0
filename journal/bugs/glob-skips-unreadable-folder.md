# A pattern passed over an unreadable folder

- **Found by:** A model acting as an independent tester.
- **How it showed:** `day/*/*.csv` trained three of four hours, with exit 0.
- **Cause:** `glob()` ignores errors, and even with `GLOB_ERR` does not report those of a pattern's last, literal part.
- **Fix:** Patterns are matched one component at a time, and a folder that cannot be read, or a link to a missing one, is an error.
- **Cost:** None.
- **Test:** `tests/bugs/reading/glob-skips-unreadable-folder.py`, and `src/input/plan/listing_test.cc`.
