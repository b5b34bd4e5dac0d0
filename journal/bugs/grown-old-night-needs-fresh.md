# Grown files of 0.2.0's first job needed `--fresh`

**Found by** a model, while it went through the refusals of new nights.

**Cause.** Such files were taken for a correction, and [a wrong pass would replace the later nights](../repeated-nights.md#new-nights-that-are-still-refused).

**Fix.** For a night of up to 256 MiB, 0.2.0 stored exact numbers of rows. `train` now counts tonight's, and over twice as many are a new start, as they are after a night of this release. Larger nights, and files that have grown less, still need `--fresh`.

**Cost.** `train` reads up to twice the old night's rows, where it would have refused.

**Test.** `tests/bugs/trained-once/grown-old-night-needs-fresh.py`, which failed before.

What stays is shown by `test_a_first_night_that_has_grown_by_half_replaces_the_series`, which is expected to fail. The script's control passes with the same growth. No stored night of 0.2.0 has over 256 MiB, so that case has no test of its own.

**Later.** That fix was replaced by [one refusal for all nights that old releases did not record](../row-ids.md#nights-that-old-releases-did-not-record).
