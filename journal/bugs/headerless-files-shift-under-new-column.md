# Scoring named a file's fields by the model's latest `--columns`

**Found by** a model, while it tested the fix of [file-scorer-dies-on-new-column](file-scorer-dies-on-new-column.md). A row scored 0.50, and 0.29 once `--columns` had gained a name. Another found that a new order does the same at an unchanged width: 0.50, then 0.27.

**Cause.** The model's `--columns` describes its latest night, and says nothing of a scored file. Scoring used it anyway, and guessed from the width whether the label or the weight had been left out.

**Options.** Preferring the older version would misread the new rows instead. Refusing a version with other names would stop the scorers whose files change with the training data. An exact width alone misses a new order.

**Fix.** Scoring drops the model's `--columns` and `--header`. The call names the fields, and all of them. A `ratings` or `criteo` model that was trained under `--columns` refuses a file of that width too, since the format's usual order would be another guess. Without `--columns`, such a model also refuses a first line of that width that has a name which it does not know, since a row may hold the features' names. The gate's comparison had the same fault: the previous model read tonight's files under its own names. It now gets tonight's.

**Cost.** One option for whoever scores files without a header. A held-out file without a header can no longer leave out the weight.

**Test.** `tests/bugs/columns/headerless-files-shift-under-new-column.py`, and `tests/cluster/test_doubtful_input.py` for the new order and for ratings.
