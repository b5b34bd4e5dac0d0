# The gate refuses a calibrated model that knows its rows by heart (open)

**Found by** a model acting as an independent tester. After four epochs over rare ids, with one unclicked row in 30 kept, new rows score 0.99 of the click rate. The gate scores training rows, gets 0.36, and refuses the night. Nothing is lost: `promote` publishes it.

**Cause.** The heavy unclicked rows have pulled their own ids far down. The level allows for that, and the gate does not.

**Why it is open.** The gate could allow for the shift that set the level. But this check is the only one that catches a wrong shift without `--eval`. No code was tried.

**Test.** `tests/bugs/gate/memorized-night-refused-for-calibration.py`, which is expected to fail.
