# A master that is cut off with another machine keeps its seat

**Found by** a model acting as an independent tester. The job stood still and then failed, with all copies up.

**Cause.** A master called itself isolated only if it heard no other agent at all.

**Fix.** A master that lacks the machines to go on says so in its beats (`IsStranded`). Agents that cannot reach it then tell the other candidates, and one that hears such an agent claims. Dead machines tell nobody, so an outage causes no election. After six stranded masters in a row one stays, so that the job can fail.

**Cost.** None. The record has a new field.

**Tests.** `tests/bugs/recovery/master-stays-in-minority.py`, `ElectionTest.TakesOverFromAStrandedMasterOnlyIfItHearsAnAgentThatMissesIt`.
