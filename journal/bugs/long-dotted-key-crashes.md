# A job file's long dotted key gave SIGSEGV

- **Found by:** A model acting as an independent tester.
- **How it showed:** A key of 200,000 parts killed `train` without a message.
- **Cause:** The TOML parser recurses for each part.
- **Fix:** A line with over 1,000 points outside strings and comments is refused before parsing.
- **Cost:** None.
- **Test:** `tests/bugs/job-control/long-dotted-key-crashes.py`.
