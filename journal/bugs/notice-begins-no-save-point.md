# A notice began no save point

**Found by** a tester, which is a model.

**How it showed.** A ring got 20 s of notice with nowhere to go. The job trained on, and lost everything since its last regular save point.

**Cause.** Cuts went only by the clock.

**Fix.** The job pauses and saves before the notice ends. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-begins-no-save-point.py`, and `Notices.WithNowhereToGoTheJobPausesNearTheEndAndUntilAShardIsSafe`.

**Cost.** Training stops for up to 28 s, even if the machines only restart.
