# New nights of implicit ratings were refused

**Found by** a model acting as an independent tester of d559cbc8. Every rating was 1, and some listeners played a song again. Release 0.4.0 trained such nights.

**Cause.** [The first fix](shuffled-totals-trained-twice.md) took an unchanged outcome for a sign of a repeat, even where no outcome could change.

**Fix.** [The new rule](few-new-ratings-hide-repeated-ones.md) allows for chance agreement. With one outcome, it takes 90% as before.

**Test.** `tests/bugs/trained-once/returning-listeners-refused-as-overlap.py`.
