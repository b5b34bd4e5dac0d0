# Each small night threw the level off

**Found by** a model acting as an independent tester. Nights of 250 clicks were typically 11% off. The level sample had cut that to 7%, the chance error of such a night.

**Cause.** Each job set the level from its own clicks alone.

**Fix.** A model records its bias and that one's variance, and a warm start takes one step of a Kalman filter. It allows for a drift of 2% a night, and follows at once a change beyond three deviations. The running bias also averages over 100 clicks from the start. The same nights are now 1% off.

The bias alone was a bad anchor for a young model, whose weights still move the mean margin: 15 small nights ranged from 0.89 to 1.08, and from 0.98 to 1.05 with no filter. So the parent's click rate is a second anchor, and a night is drawn only as far as both agree: 0.97 to 1.05.

**Cost.** A real change within a small night's chance error takes a few nights to follow. The first night after a model of 0.2.0 has no level to weigh in.

**Tests.** `tests/bugs/learning/small-nights-throw-the-bias.py`, and `src/protocol/level_test.cc`.
