# One fault shortened the step timeout for good

- **Found by** a model acting as an independent tester.
- **Showed:** a worker was preempted in the job's first second. Long afterwards, steps of 17 s were cut off at 15 s.
- **Cause:** faults in series share a deadline. `Progress::IsPastDeadline` applied it to any 20 s without a saved step, once the job had ever replaced anybody. A wait for a slower task is such a time.
- **Fix:** it applies only if an attempt or the master was replaced, or a successor joined, after the task last advanced. Built-in workers and servers use the same function.
- **Cost:** none known.
- **Tests:** `tests/bugs/hangs/one-fault-shortens-step-timeout-for-good.py` and `Progress.AnEarlierFaultDoesNotShortenTheStepAfterAnOrdinaryWait`.
