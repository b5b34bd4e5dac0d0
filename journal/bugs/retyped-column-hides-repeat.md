# A night was trained twice once a column of one value had got its type

**Found by** a model acting as an independent tester. `discount` was 0 all through night 1 and had amounts on night 2. A copy of night 1 was then trained again, with exit code 0.

**Cause.** A row's hash is the sum of its features, and the new type gave "0" another feature.

**Fix.** A column without a type remembers its usual values, and what each added to the hash. Once it has a type, rows with those values keep their old hashes, so parts of a night are found too.
A retyped column also counts as another column, so a whole night is known by its other columns. That covers nights stored before this fix, and a type that was changed by leaving the column out.

**Cost.** Two added fields in a column's encoding, one with the text of up to 32 values that each filled 5% of a night. No stored hash changes.

**Test.** `tests/bugs/trained-once/retyped-column-hides-repeat.py`, and `test_a_night_is_known_after_a_column_got_its_type` in `tests/cluster/test_known_nights.py`. Before the fix, the copy was trained.
