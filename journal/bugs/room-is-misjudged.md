# A job is accepted with half the disk that it needs

**Found by** a model acting as an independent tester, comparing the documents. A job on disks of three times a server's memory was accepted, and filled one.

**Cause.** Placement asked for twice a server's memory in disk, whatever else the machine held, and counted no log. Every worker counted as 64 MiB.

**Fix.** `train` and the master share one account (`master/sizing.h`): four times the memory for each server on a machine, and a worker's memory by its Criteo rows.
A small model's log is far larger than its snapshots. Refusing every disk under 2 GB would turn away jobs that fit, so the default length of the log follows the smallest disk instead.

**Cost.** Jobs with two to four times their memory in disk are refused. Small disks mean more snapshots. Sparse matrices still count as empty, since nothing tells their size before the input is read.

**Tests.** `tests/bugs/placement/room-is-misjudged.py`, and two cases in `offer_test.cc`.
