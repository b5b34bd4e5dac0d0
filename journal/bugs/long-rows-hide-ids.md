# Long rows hid ids from the estimate of a table

**Found by** models acting as testers.

**How it showed.** A `deep` job planned for under a fifth of its embeddings, and was accepted on servers that could not hold them.

**Cause.** The sample was a megabyte, which is 5,000 rows of 200 bytes. [Rare ids hardly recur in so few](even-ids-are-underestimated.md).

**Fix.** `deep` and PyTorch jobs estimate their ids from a second sample of 50,000 rows, or 64 MiB if that is less. The estimator is the same.

**Left.** A flat tail that is a hundred times longer hides from this sample in the same way. Such a job must grow as it runs.

**Tests.** `wide-rows-hide-ids-from-admission.py` and `rare-even-ids-are-underestimated.py`.

**Cost.** On a million rows of `generate ads`, planning took 0.9 to 1.3 s, against 1.0 to 1.9 s before, in three alternating runs on a loaded machine. So the cost is below that noise. The estimate there went from 0.986 of the true embeddings to 0.999.
