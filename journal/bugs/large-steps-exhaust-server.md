# A server's memory grew by a large step for each worker

**Found by** a model acting as an independent tester. With steps of 48 MB, a server's peak was 403 MiB for 4 workers and 1,181 MiB for 20.

**Cause.** A sender was paused only after its whole step had been read.

**Fix.** A worker announces a request of over 256 KiB just ahead of it. The primary stops reading that connection until under 64 MiB are arriving or uncommitted. The bound [gives way to slow links](large-steps-take-turns.md).

**Cost.** One more small frame for each large request, and no round trip. On quick links, very large steps arrive two at a time.

**Tests.** `tests/bugs/replicas/large-steps-exhaust-server.py` and `OverloadTest.LargeRequestsWaitForRoomButNotForASenderThatHasStopped`. Two in five of the simulator's seeds announce their requests.
