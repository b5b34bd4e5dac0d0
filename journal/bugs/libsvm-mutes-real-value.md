# One unusual day muted a real `libsvm` feature

**Found by** a model acting as an independent tester. The model ignored the air pressure, and was 35% high on ordinary rows.

**Cause.** A warm start took a value that is large beside its spread, and higher than on the first night, for a time, and muted it.

**Fix.** Nothing is muted. One night cannot tell a time from a value that will come back.

**Cost.** A real time in `libsvm` can again put the calibration [about 7% off](libsvm-time-miscalibrates.md).

**Tests.** `tests/bugs/columns/libsvm-mutes-real-value.py`.
