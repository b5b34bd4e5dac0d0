# A change of columns under release 0.4.0 hid an overlap

**Found by** a model acting as an independent tester of d559cbc8. That release had trained the night that added a column. After the upgrade, half of the night before was trained again.

**Cause.** Only [this release](overlap-unseen-after-column-change.md) stores the earlier spec in the history.

**Fix.** For the last 8 nights, the spec is taken from that night's version, if the folder still keeps it.

**Test.** The tester's script needs the old program, so CI has none.
