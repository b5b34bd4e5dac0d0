# Lines that lacked a column of words hid their clicks

- **Found by:** A model acting as an independent tester.
- **How it showed:** Ten lines `1,ad7,4000` under `click,ad,site,n` held 40,000 of 54,000 clicks, and the night was published.
- **Cause:** Each could also be a line with the site `4000` that was torn off before its weight, and [so counted one click](torn-line-with-rare-number-refuses-night.md).
- **Fix:** One such line proves nothing, but several do. A line whose torn reading needs a number in a column of words counts the clicks of its other reading, up to a quarter of what the night may lose. So it takes about five to refuse a night, and no reader needs to know of another's lines.
  The survey estimates that limit from its sample. A line's last value still passes for a torn id in a column that has had values with leading digits.
- **Cost:** The refusal understates the loss, and now says "at least". Held-out lines keep the old rule. Two cases stay open:
  - `few-short-lines-hide-clicks.py`: fewer than five such lines.
  - `torn-lines-hide-lost-clicks.py`: the weight is gone, so the file is the same as one in which ten ordinary lines were torn. Charging each the largest sound weight gives 190 clicks, not 40,000, and charging more refuses ordinary nights.
- **Test:** `tests/bugs/damaged-lines/short-line-after-words-hides-clicks.py`, and `ALineThatCouldBeTornCountsAQuarterOfWhatTheNightMayLose`.
