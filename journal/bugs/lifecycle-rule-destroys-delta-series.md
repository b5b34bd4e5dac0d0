# A lifecycle rule destroyed a series of deltas

**Found by** a model that compared the code with S3's documentation, and then ran a mock. Under a rule of 14 days, on day 14 no version could be scored, rolled back to or continued.

**Cause.** A delta needs a base that can be 23 jobs old, and `MayExtendChain` took a base that exists for one that stays. A series escaped only if it published between the expiry of its spare and that of its base.

**Options.**

| Option | Verdict |
| --- | --- |
| Warn | The model is still lost. |
| End a chain some days before the base's expiry date | It needs a guess of when the next job runs, and the versions to roll back to expire with the base. |
| Copy each base onto itself to renew it | It overrules the bucket's owner, who may have to delete old data. |
| Write whole versions while any file of the parent has `x-amz-expiration` | Chosen. Each version then lives for the rule's full term. |

`MayExtendChain` runs at submission and again before publishing, so a rule that is added during a job makes that job whole too.

**Cost.** No deltas under any rule, however long its term, and one more HEAD for each file of the parent at each of those two points. When a rule is added over an existing chain, the older deltas still expire with their base.

**Test.** `tests/bugs/remote-storage/lifecycle-rule-destroys-delta-series.py`, which failed before. Its first form passed on a mere warning. It now scores the current and the previous version every day. Nothing ran against Amazon.
