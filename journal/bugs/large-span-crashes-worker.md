# A span's embeddings outgrow one pull

**Found by** a model, from reading the trainer. With lists of 300 items and `--width 256`, an accepted job crashed its worker on every attempt.

**Cause.** A lot ended only by its rows or its deadline. Submission checked no size that the user gave, and could not know the distinct ids of later rows anyway.

**Fix.** `LotRoom` counts a lot's distinct ids as it is read, from a sample of one in 256. The lot ends when they fill half of what the servers' pulls may carry. That covers steps without spans, and modules. A lot that is redone keeps its end.
Counting occurrences would need no sample, but would halve Criteo's default spans, whose ids mostly repeat.

**Cost.** A multiplication for each id of a network's rows. Reads shrink with the length of the rows just read, so rows that suddenly get hundreds of times longer could still pass the limit within one read.

**Tests.** `tests/bugs/waits/large-span-crashes-worker.py`, and `LotRoom.*`.
