# A new column shifts the fields of a scored file without a header (open)

**Found by** a model, while it tested the fix of [file-scorer-dies-on-new-column](file-scorer-dies-on-new-column.md). A row scored 0.50 and then 0.29. 71d9c1c does the same.

**Cause.** A scored file may leave out the label. After `--columns` gains a name, old rows with a label are as wide as new rows without.

**Why it is open.** The width does not say which is meant. Preferring the older version would misread the new rows instead. Refusing the new version would stop the scorers whose files gain the column with the training data, which work today. Neither was built.

**Test.** `tests/bugs/columns/headerless-files-shift-under-new-column.py`, which is expected to fail.
