# An archive's head misjudged its rows

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** `deep` all but stops learning part-way through a gzipped night whose first rows are longer. The night has 600,000 rows. A column
that the job ignores holds a trace in the first 1% of them, and is empty after that. `train` judges the archive by its start, and expects 180,000
rows. Every rate has faded to 2% by then, so two thirds of the night teach next to nothing. Default settings, no fault, exit 0, no warning. The
held-out loss is over 2% above that of the same file without gzip. That is two thirds of what `deep` gains over `lr`, whose loss does not change. An
estimate of half the rows cost 1.6%. One of twice the rows, so that no rate faded, left the model 6% too low.

**Cause.** ShareOfRate (src/core/table/rate_schedule.h) ends at InputSurvey::estimated_rows, through LinearSchedule
(src/learn/models/feature_matrices.cc) and AddEmbeddings (deep/kind.cc). MeasureText and SampleRows take that from an archive's first 2 MiB.
IndexArchive then reads every row of this file before the job starts, but the estimate is never corrected.

**Fix.** `SurveyInput` now indexes the sampled archives before it samples, so the sample spans each of them. The index gives the text's exact size,
and the sample the rows in a byte. `CheckSample`, `CheckColdStart`, PyTorch's schedule, `mf`'s cooling and `StepsOfSpan` all read that one estimate.
Archives that are not indexed are corrected by as much as the indexed ones were.

**Cost.** A pass over up to 32 archives before the job starts: see [true samples](../true-samples.md).

**Test.** `tests/bugs/samples/misjudged-archive-stops-deep-learning.py`, which fails without the fix.
