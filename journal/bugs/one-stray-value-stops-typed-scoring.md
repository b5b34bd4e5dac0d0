# One stray spelling stopped typed values from scoring

**Found by** a model acting as an independent tester.

**How it showed.** One row of 10,000 had `+1` among the positions 1 to 5, `True` among `true`, `false` and `unknown`, or a midnight among dates. The night was published, and every call with a typed value for that column was then refused.

**Cause.** Spellings were counted by different values, not by rows, and one text of a second form erased the column's form.

**Fix.** A text is passed over if the sample has the same value in the other spelling in 20 times as many rows. For numbers, that must hold for every text that a typed number would not match.

**Left open.** A rare text whose value has no such twin, as `1,000` among the positions, still stops the column. Passing over whatever is rare in the whole column would score a typed 1000 as unseen, though the model learnt it. Refusing only that value needs the model to list such values. `tests/bugs/clients/lone-value-stops-typed-scoring.py` shows it.

**Cost.** The sample's rows are counted by text, once a night. A call with only the stray text of a boolean or date is refused, as it always was when the sample missed that row.

**Test.** `tests/bugs/clients/one-stray-value-stops-typed-scoring.py`, which also checks that a value whose main spelling is the rare one is not scored by the other.
