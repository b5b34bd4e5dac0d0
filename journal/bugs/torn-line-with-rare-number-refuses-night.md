# A torn line with a number among words refused a weighted night

- **Found by:** A model acting as an independent tester.
- **How it showed:** The last of 200,000 lines of `click,app,price,weight` was `1,284882215,5000`, and `lost-clicks` counted 5,000 clicks on it.
- **Cause:** No sampled app was a number, so the line was held to lack its app, and its price was taken for the weight. [torn-id-counts-as-weight](torn-id-counts-as-weight.md) excused only a line's last value.
- **Fix:** A short line never counts more than it would if it had lost its end. Only a word in a column of numbers, or an impossible label, rules that reading out.
- **Cost:** A line that lacks a column of words, and whose weight or clicks come last, may count one click at most. Its text cannot tell it from a torn line, and neither can the number of such lines, since each of a night's files may end in one. [Several such lines now count](short-line-after-words-hides-clicks.md).
- **Test:** `tests/bugs/damaged-lines/torn-line-with-rare-number-refuses-night.py`, which exited with 3, and `src/input/plan/whole_input_test.cc`.
