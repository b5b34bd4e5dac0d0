# An interrupted job no longer fitted its machines after the upgrade

**Found by** a tester (a model).

**How it showed.** An `lr` job with large steps nearly filled its agents under release 2f8793e8. After the upgrade, three tasks had no machine, and the job stood still.

**Cause.** [A larger reservation for each row](large-steps-outgrow-their-reservation.md) was applied to stored jobs too.

**Fix.** A job stores the figure that it was admitted with, and one without it keeps the old figure.

**Test.** `CompleteJob.AJobOfAnEarlierReleaseKeepsTheMemoryThatItWasAdmittedWith`. The tester's script needs the older program, so CI cannot run it.
