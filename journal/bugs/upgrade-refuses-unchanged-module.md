# The upgrade had no step for an unchanged module under `--no-worse`

**Found by** a model acting as an independent tester. Release 3b752781 trained a module that imports an installed package. The next night, with the same code and new held-out rows with more clicks, exited 3 as `worse`.

**Cause.** Since 314dca8f, packages count as a module's code, and after a change of code `--no-worse` also holds the loss to the previous report's. A model of 0.4.0 does not say which packages it had, so it cannot be shown to have the same.

**Settled** in the changelog, which now has the step: `--accept worse`, once. The refusal loses nothing, since `promote` publishes the refused version. The code is unchanged, so there is no test.

**Cost.** At most one refused night.
