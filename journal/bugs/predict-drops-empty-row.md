# `predict` printed no line for a row of empty values

- **Found by:** A model acting as an independent tester.
- **How it showed:** 983 lines came for 1,000 rows, so later scores stood beside the wrong rows.
- **Cause:** A line of separators was a spreadsheet's blank row whenever the header had the label, even if labels were not read.
- **Fix:** It is blank only where labels are read. In a file of one column, a blank line before the end is refused.
- **Cost:** A spreadsheet's blank rows get a score.
- **Test:** `tests/bugs/serving/predict-drops-empty-row.py`, and `src/input/plan/whole_input_test.cc`.
