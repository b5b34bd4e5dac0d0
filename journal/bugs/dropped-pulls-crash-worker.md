# Dropped pulls crash a healthy worker

**Found by** a model acting as an independent tester, at 3b752781. A worker that dropped late pulls, and never held more than one, got "too many pulls are unanswered" half a second after a server paused.

**Cause.** A primary closes a connection with too many parked reads, so the session counted a dropped read until every shard had answered it. The library's own reads, for a turn and for the pace, also took the caller's places.

**Fix.** The session erases a dropped read, and names it to each primary that still owes an answer, ahead of any later read. The library has two places of its own.
Waiting for room would have needed no message, but a dropped read may be parked for good, on a clock that nobody will reach.

**Cost.** One more flag in requests.

**Tests.** `tests/bugs/waits/dropped-pulls-crash-worker.py`, `OverloadTest.ForgottenReadsLeaveTheirPlacesAtTheBound`, and two cases of `SessionTest`. They replace `AbandonedReadsCountUntilAnswered`, which demanded the bug.
