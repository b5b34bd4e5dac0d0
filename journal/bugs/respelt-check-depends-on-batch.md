# The check for respelt values depended on the batch

**Found by** a model acting as an independent tester.

**How it shows.** A user whose UUID is in capitals is in the training rows, but not in their sample. Fifty ads for that user score one by one, and are refused as one call. A UUID that really is respelt passes in a call of under ten rows.

**Cause.** `FindCommon` needs ten rows and a fifth of all, and a ranking request repeats one value.

**Why it stayed open at first.** Counting only different values would end the refusal. But a service that respells every user's UUID sends one user in each call, so it would then get scores for unseen users and no error. So would any column of under ten different codes. Only the weights can tell the two cases apart, and the check has none: it also serves `encode` and custom models.

**Fix.** Python no longer votes over a call's rows. [A string is its text](../categories-are-text.md), as it always was in the C library. Only a rounded id is refused, each by itself. Files keep the check.

**Cost.** A respelt UUID, or `yes` for `1`, scores as unseen in a call of any size.

**Test.** `tests/bugs/spelling/respelt-check-depends-on-batch.py`.
