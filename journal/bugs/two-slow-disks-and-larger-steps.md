# Two slow disks stall a job unless steps are tiny

**Found by** a model acting as a tester of the fixes, at e622a6e. With steps of 400 KB and 2 to 4 s for each write, both servers went as `disk_failed` in 7 of 9 runs, and tasks stood still for up to 39 s. At 99f2ece it was 79 s.
[The restarts are fixed](slow-disks-restart-loop.md).

**Cause.** A server's three replicas share its disk, and a step waited for up to three rounds of their writes. Its entry stayed open until the one before was committed. A write that queued at the disk then held only what had come when it joined the queue.

**Fix.** A write takes up to 8 MiB, which alone gave 23 to 36 s. While a replica's writes take a second or more, its primary now also seals entries without waiting, and `LogTurns` has the server's replicas queue in the process. Each write then takes all that has come by its turn.
A step waits for four writes, or six when the disk first turns slow: 25 s in this script. A disk that overlaps its writes gets no turns.

An entry with large sums is not sealed early. A model acting as a tester showed that this had cut the steps on disks of 2 MB/s to a fifteenth.

**Cost.** A slow disk rests for a sixteenth of each write, and fewer steps are summed for it. Each thread that writes may hold 8 MiB. Not measured on quick disks, which take neither path.

**Tests.** `tests/bugs/recovery/two-slow-disks-and-larger-steps.py`, and `log_turns_test.cc`.

**Left.** Three later runs stalled for 26, 29 and 30 s, so the script is open in some runs.
