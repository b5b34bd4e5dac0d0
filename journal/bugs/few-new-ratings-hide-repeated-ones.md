# A few changed ratings hid many repeated ones

**Found by** a model acting as an independent tester of d559cbc8. A fifth of a night was trained twice if 3% of the rows were changed ratings.

**Cause.** [The first fix](shuffled-totals-trained-twice.md) was all or nothing: beyond one changed key for ten equal ones, it asked for 90% again.

**Fix.** Each changed key now accounts for three equal ones, or for ten times the odds that two unrelated rows have one outcome, if that is more. The rest must make up 5%. These factors are reasoned, and were not tried on real logs.

**Test.** `tests/bugs/trained-once/few-new-ratings-hide-repeated-ones.py`.
