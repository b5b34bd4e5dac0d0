# A move to another domain stopped a healthy job

**Found by** a model acting as a tester of the fixes, at e622a6e. A server moved to a zone that the workers could not reach, and the job stood still for good. In a slow zone it went from machine to machine.

**Cause.** A fix moved servers to untried machines, for no reason but their domain.

**Fix.** [That fix](zone-never-regained.md) is undone.

**Cost.** Its bug was open again, until a second fix.

**Test.** `tests/bugs/placement/zone-move-stops-job.py` and `tests/bugs/placement/slow-zone-takes-server-back.py`, which fail without the fix.
