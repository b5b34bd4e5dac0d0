# A file with some of its ids rounded was scored

- **Found by:** A model acting as an independent tester.
- **How it showed:** 589 of 4,000 scores differed, with exit 0.
- **Cause:** A fifth of the sample had to be rounded.
- **Fix:** Among whole numbers one is enough, and elsewhere ten. In text, each row is checked as it is read. Columns that an earlier release learnt keep the old rule, so that they score as before.
- **Cost:** A test on each value that has a point, in a category of whole numbers.
- **Test:** `tests/bugs/spelling/some-rounded-ids-pass.py`, and `src/input/plan/whole_input_test.cc`.
