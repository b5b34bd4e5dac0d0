# `deep` can have far more ids than it was admitted for (open)

**Found by** a model, in [measuring the estimate](../deep-quality.md#estimating-the-ids). A job that cannot fit is accepted, and fails when its memory runs out. It resumes on larger machines.

**Cause.** The sample's ids that come twice tell how fast the tail runs out. A few hundred frequent ids dominate that count, so the shape of a separate, even tail is guessed wrongly.

**Why it is open.** Taking the higher reading was tried, and doubled the estimate for Zipf ids, which refuses jobs that fit. Only reading much of the input would tell.

**Test.** `tests/bugs/placement/even-ids-are-underestimated.py`, which is expected to fail. It checks the estimate, and does not run out of memory.
