# A master left its job to a dead machine

**Found by** a tester, which is a model.

**How it showed.** The only other machine for a master had crashed. Under notice the master's agent still exited at once, and a ring was lost.

**Cause.** A dead machine keeps its seat until another agent needs it.

**Fix.** A seat that is known to be silent is no successor. See [the design](../notices.md).

**Test.** `tests/bugs/notices/dead-machines-seat-lets-master-leave.py`.
