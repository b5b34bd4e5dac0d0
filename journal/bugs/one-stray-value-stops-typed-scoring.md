# One stray spelling stopped typed values from scoring

**Found by** a model acting as an independent tester.

**How it showed.** One row of 10,000 had `+1` among the positions 1 to 5, `True` among `true`, `false` and `unknown`, or a midnight among dates. The night was published, and every call with a typed value for that column was then refused.

**Cause.** Spellings were counted by different values, not by rows, and one text of a second form erased the column's form.

**Fix.** A column's oddly written numbers are passed over if the sample has each in its usual spelling in 20 times as many rows.

**Tried and undone.** The same rule for booleans and dates left the stray text out of the column's form. A call with that very text [was then refused](learnt-stray-text-refused.md), though the model had learnt it. So those two cases are open again.

**Left open.** A rare text whose value has no such twin, as `1,000` among the positions, still stops the column. Passing over whatever is rare in the whole column would score a typed 1000 as unseen, though the model learnt it. Refusing only that value needs the model to list such values. `tests/bugs/spelling/lone-value-stops-typed-scoring.py` shows it, and the cases of booleans and dates.

**Cost.** The sample's rows are counted by text, once a night.

**Test.** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
