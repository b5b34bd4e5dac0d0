# A broken or foreign file passed as a few damaged lines

- **Found by:** A model acting as an independent tester.
- **How it showed:** One of ten files was a `.deflate`, zeros, an empty `.gz` or text with bare CRs. The job published 90% of the rows, with exit 0.
- **Cause:** Unknown bytes counted as text, and only lines counted against `--max-damaged`. Such files have few line ends. Empty files were dropped whatever their names.
- **Fix:** A file whose head is binary or has bare CRs is refused, and so is an archive of no bytes. Further in, `HiddenRows` weighs zeros, binary bytes and bare CRs by their size. Each piece does so alone, so the shards' formats did not change.
- **Cost:** One comparison for each row, and two scans of each row of over 4 KiB.
- **Test:** `tests/bugs/damaged-lines/unreadable-file-passes-as-damaged-lines.py`, and `src/input/plan/whole_input_test.cc`.
