# A resize keeps a layout and a length of log that suit only the old number of servers

**Found by** a model that tested release 0.6.0. A pair that was resized to three servers stood still for good after one loss. Nine servers on three small disks filled them.

**Cause.** A resize changed only the number. `train` spreads two replicas over more than two servers, and divides a disk among the logs, but only at submission.

**Fix.** The resize chooses both anew, and its save point stores them. A length that the user gave is kept, and the resize is refused if it would not fit.

The first fix derived both values whenever the job's record was read. Another model showed that a pair which 2f8793e8 had resized could then not resume, and that a resize was refused where the ports allowed only a ring.

**Test.** `tests/bugs/saving/resized-pair-stops-at-one-loss.py`, `tests/bugs/saving/resize-fills-small-disks.py`, `tests/bugs/saving/resize-demands-ports-for-spread.py`. `Resizer.AResizedJobHasTheLayoutAndTheLogsThatItsSavePointNames` reads a save point without the new fields.

**Cost.** Two more fields in a save point.
