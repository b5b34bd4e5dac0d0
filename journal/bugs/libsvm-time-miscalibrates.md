# A time in `libsvm` threw the calibration off

**Found by** a model acting as an independent tester. Predicted clicks were off by up to 36%.

**Cause.** The value grew beyond the first night's scale, and acted as a second bias.

**Fix.** The level sample of 0.3.0 had cut that to 7%. Muting such a feature was tried too, and [taken out](libsvm-mutes-real-value.md).

**Cost.** None.

**Tests.** `tests/bugs/learning/libsvm-time-miscalibrates.py`.
