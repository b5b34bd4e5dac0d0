# Two rolled-back disks lose acknowledged updates

**Found by** a model. It was a known issue before it had a script.

**How it shows.** Power fails, two disks go back to before some acknowledged steps, and the third stays away. The job goes on without those steps, and trains their rows again.

**Cause.** Two disks count as proof that nothing later was acknowledged.

**Why it stays.** A rule that refused them [would also refuse an ordinary outage](../losses-beyond-one-fault.md#two-disks-that-are-both-rolled-back) with one lost machine. The manual states it as an assumption about disks.

**Test.** `tests/bugs/replicas/two-rolled-back-disks-lose-updates.py` shows that the steps are lost and taken again, and that the model holds each once.
