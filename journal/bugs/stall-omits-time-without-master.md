# The longest stall leaves out the time without a master, and a continuation's loading

**Found by** a model that tested release 0.6.0. After a power cut of 20 s, the report gave next to nothing.

**Cause.** The time of the last advance was only in one master's memory.

**Fix.** It is saved with the status, and handed to a continuation. It is cleared when a job is resumed, since a stop is no stall.

**Test.** `tests/bugs/reporting/stall-omits-time-without-master.py` and `tests/bugs/reporting/stall-omits-loading-of-continuation.py`.

**Cost.** Across masters the job's age comes from the wall clock, so a clock that runs ahead lengthens the figure.
