# A night without a fingerprint was trained twice

**Found by** a model, by reading the code. Release 0.4.0 had trained a night with a worker that has its own parser. Half of its rows came again in another file, and were trained with only a note.

**Cause.** Such a night has no fingerprint, and a model of 0.1.0 lists no nights at all.

**Fix.** The history has that night's paths and its files' sizes and times. If they still match, the next job reads them and stores the fingerprint. Otherwise, and for a model without a list, `uncompared` refuses the night until it is accepted once.

**What stays.** If 0.2.0 to 0.4.0 has continued a model of 0.1.0, its list does not show that nights came before it.

**Cost.** One reading of those nights on the submitting machine, which was not measured. `--accept uncompared` skips it. A series of 0.1.0, or one whose old files have gone, needs that option once.

**Test.** `tests/bugs/trained-once/night-without-fingerprint-trained-twice.py`, and `test_a_model_that_lists_no_nights_takes_one_only_when_told` in `test_released.py`. Both failed before.

What stayed is shown by `tests/bugs/trained-once/continued-first-release-trains-twice.py`.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
