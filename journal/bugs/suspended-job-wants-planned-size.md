# A handover asked for the planned size

**Found by** a model that read the first cure.

**How it showed.** A suspended job of a few kilobytes was lost under notice, beside three disks of 100 MB.

**Cause.** A recipient needed room for the job's planned size.

**Fix.** For a draining machine, today's size will do. See [the design](../notices.md).

**Test.** `tests/bugs/notices/suspended-job-wants-planned-size.py`.
