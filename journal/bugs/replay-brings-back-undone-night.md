# `replay` brought back a night that was rolled back earlier

**Found by** a model acting as a tester, as a lead. After a rollback from version 3 to 2, and a later one to 1, `replay` trained the night of version 3 too.

**Cause.** It took the highest version that was rolled back.

**Fix.** The copies of `report.json` show which version the last rollback undid. If that is not the highest, the user may also have gone back in two steps, so `replay` exits 2 and asks.

**Test.** `test_a_replay_does_not_bring_back_an_hour_that_an_earlier_rollback_undid`.

**Cost.** A rollback in two steps needs one more command.
