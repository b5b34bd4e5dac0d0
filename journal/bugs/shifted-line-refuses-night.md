# One stray comma made the gate refuse a weighted night

- **Found by:** A model acting as an independent tester.
- **How it showed:** A timestamp was read as a damaged line's weight, and `lost-clicks` reported 1.7 billion lost clicks.
- **Cause:** The count and the weight were read from their usual places in a line whose fields had shifted.
- **Fix:** A line with too many fields counts the least that any place for its extra separators gives. Any other line of the wrong shape counts at most one click.
- **Cost:** `lost-clicks` does not see the totals of a line that is cut short or badly quoted.
- **Test:** `tests/bugs/damaged-lines/shifted-line-refuses-night.py`, and `src/input/plan/whole_input_test.cc`.
