# `Model.encode` gave booleans other keys than the worker read

**Found by** a model acting as an independent tester, at 9f74fe1. A custom worker trained on Parquet booleans, and every key from `encode` was unknown.

**Cause.** Parquet spells `true`. Python guessed `True`, as pandas writes it, because the model did not say which it had learnt.

**Fix.** A category notes the form of its booleans, dates and decimals (`ColumnEncoding.form`). `SpellAsLearnt` gives a typed value that form, or an error that names the column. Scored text that has only another form of them is refused, in files too. Models without the note are read as before.

**Cost.** Two fields are added to the model. Some calls that got unknown keys now raise.

**Test.** `tests/bugs/spelling/encode-misspells-booleans.py`, which fails without the fix. `typed-values-score-as-unseen.py` has the other forms.
