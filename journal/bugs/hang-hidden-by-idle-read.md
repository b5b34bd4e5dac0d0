# A parked read hides a hung worker

**Found by** a model acting as an independent tester. A worker that hung was never replaced if its library had a pacing read parked.

**Cause.** Any unanswered read counted as a wait for others. The pacing read also covered matrices that no other task ticks, so it was parked for good.

**Fix.** A read is a wait only while the caller keeps asking for its answer (`src/session/session.cc`). A custom worker's pacing read covers only the matrices that it has pulled.

**Cost.** None.

**Tests.** `tests/bugs/hangs/hang-hidden-by-idle-read.py`, `SessionTest.AReadIsAWaitOnlyWhileTheCallerLooksForItsAnswer`.
