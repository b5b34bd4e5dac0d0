# Zeroed gzip members were passed over

- **Found by:** A model acting as an independent tester.
- **How it showed:** A third of the rows were missing, with exit 0 and nothing skipped.
- **Cause:** Any run of zeros between members was taken for padding.
- **Fix:** Zeros pass only where they fill the file's last block of 512 or 10,240 bytes, or are too few to have been a member.
- **Cost:** A file that is padded to a larger block is refused.
- **Test:** `tests/bugs/reading/zeroed-gzip-members-skipped.py`, and `src/input/plan/whole_input_test.cc`.
