# A drifting number left its buckets, and taught nothing

- **Found by:** A model acting as a tester.
- **How it showed:** A temperature fell from 80 to 44 over 19 nights. An effect of 1.28 was then learnt as 0.00, with no warning.
- **Cause:** The first night chose the cuts, and beyond them each power of two is one bucket. They cannot move, since a bucket's feature counts the cuts below it.
- **Fix:** When most of a night lies beyond all earlier cuts, the column gains a feature with that night's own. The effect is 0.81, and 1.06 in a model of the last night alone. Rows' hashes leave the new feature out, so earlier nights are still recognized.
- **What "beyond" had to mean:** A column of mostly zeros lies below its first cut from the first night on, and a count has no cuts at all. So only rows count whose bucket the new cuts would divide.
- **What failed:** At first the gate judged the added features too. In an `fm` series that rose by 2 a night, `slices` refused night 14 for `t.cuts2`, and so every later one. It now judges a column by its first feature, as before.
- **Cost:** One more feature for each move: four for a rise of nine standard deviations. A number that rises for ever would add one each night, so it stops at 32, and the summary says so. Custom workers, whose programs know their columns, gain none.
- **What the first fix missed:** Criteo's columns gained no cuts, so click rates of 8% and 38% both scored 0.21 once a count had moved from 5,000 to 5,700. A cross kept the first cuts, so 0.36 and 0.09 became 0.23 and 0.26. Both now follow. The items of a cross with a list are part of a row's hash, so that night counts as one with a new column. That was missing for a list's cross that the user adds, too: a reversed copy of a night was then trained twice, with no warning.
- **Test:** `tests/bugs/columns/drifting-number-outruns-its-buckets.py`, `tests/cluster/test_drifting_numbers.py`, and `ANumberThatLeavesItsCutsGainsNewOnes`.
