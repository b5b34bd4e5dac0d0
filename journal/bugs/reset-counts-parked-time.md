# A reset connection got a healthy worker replaced

**Symptom.** `simulate --seed 5231` failed "healthy replaced" once save points and threads had changed the seeds' paths.

**Cause.** A worker's read was parked at the staleness bound, so the primary rightly said nothing for 1.1 s. Then the connection was reset. A connected worker counts lateness from its first unanswered probe, but one that dialled again counted from the primary's last word. Its new Hello waited for a commit on a disk that had just hung. After 0.4 s of that, the worker seemed 1.5 s late at a shard that still seemed calm, and the master blamed its link.

**Fix.** A worker that dials again keeps the lateness that it had, and no more.

**The rest.** A second reader saw that a reset before the first probe still counted the parked time, up to about 6 s, since the cap then rested on an old probe. Lateness is now capped at 0.6 s while no probe is out. Test: `SessionTest.AResetDoesNotTurnTheWaitOfAParkedReadIntoLateness`.
