# Braces passed over a missing folder

- **Found by:** A model acting as an independent tester.
- **How it showed:** `day/{eu,us,asia}` trained without `asia`, with exit 0.
- **Cause:** Only the union of all choices had to match something.
- **Fix:** Each name that the braces stand for must be there, locally and remotely, as if a shell had expanded them.
- **Cost:** `*.{csv,gz}` is refused if only one kind is there.
- **Test:** `tests/bugs/reading/brace-skips-missing-folder.py`, and `src/input/plan/listing_test.cc`.
