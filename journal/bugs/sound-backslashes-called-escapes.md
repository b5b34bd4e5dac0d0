# Sound rows with Windows folders were refused as Snowflake's

- **Found by:** A model acting as an independent tester.
- **How it showed:** A file with `D:\` in two columns stopped the job and asked for `--quote`.
- **Cause:** The line after a final backslash was judged only under the escaped syntax.
- **Fix:** Lines that are all rows under the file's own syntax are read as rows. One whose separators all follow a backslash can be read in two ways, and still needs `--quote`.
- **Cost:** None.
- **Test:** `tests/bugs/reading/sound-backslashes-called-escapes.py`, and `src/input/plan/whole_input_test.cc`.
