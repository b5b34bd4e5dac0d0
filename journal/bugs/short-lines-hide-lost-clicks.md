# Lines that were cut short hid their clicks from the gate

- **Found by:** A model acting as an independent tester.
- **How it showed:** Under `--trials`, ten lines that lacked their last field held 40,000 of 53,640 clicks, and the night was published.
- **Cause:** The fix of [shifted-line-refuses-night](shifted-line-refuses-night.md) counted one click for any short line, since an id might stand in the place of its count.
- **Fix:** A short line now follows the rule of a long one: it counts the least that any place for its fault gives. Only the places count that best keep numbers and words in their columns. If one of those tears off the count or the weight, the line still holds at most one click. The fields before a bad quote, and lines with very many fields, count too.
- **Cost:** A line of numbers that lacks just its first field, the clicks, cannot be told from one that lacks its last. It counts its trials as clicks, which may refuse a small night.
- **Test:** `tests/bugs/damaged-lines/short-lines-hide-lost-clicks.py`, which published the night, and `src/input/plan/whole_input_test.cc`.
