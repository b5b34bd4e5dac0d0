# A dated column was switched off when one of its values became rare

- **Found by:** A model acting as an independent tester.
- **How it showed:** Two rankers named by their dates went from 90% and 10% of the rows to 96% and 4%, and then scored alike.
- **Cause:** With under 5% of one value, mixed rows have so few runs that they [pass for batches](dated-values-lose-their-weights.md).
- **Fix:** A column that is learnt notes the dates that fill over 2% of its rows. It is not switched off for its dates until it has a new one.
- **Cost:** One more field in the model. A column that is so lopsided from its first night on is never learnt: `lopsided-dated-column-never-learnt.py` stays open. One night cannot tell it from a column with the date of the night and a few late rows, so comparing the runs with chance would learn those too.
- **Test:** `ADateInItsValuesSwitchesNoColumnOff`, which took over from a script.
