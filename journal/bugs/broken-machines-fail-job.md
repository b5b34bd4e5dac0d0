# Three broken machines failed a job beside three sound ones

**Found by** a model acting as an independent tester, at 99f2ece. Their Python lacked a module. A healthy worker was moved there, and crashed on each in turn.

**Cause.** Only exit codes 126 and 127 counted against the machine.

**Fix.** So does any exit before the first report, on a machine where no worker has reported while others have.

**Cost.** A program that breaks everywhere in mid-job is first tried on each unused machine.

**Test.** `tests/bugs/recovery/broken-machines-fail-job.py`, which fails without the fix.
