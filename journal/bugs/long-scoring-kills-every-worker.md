# Long scoring kills every worker in turn

**Found by** a model acting as an independent tester. Scoring of 17 s was begun nine times with six workers.

**Cause.** Tries were counted by task, and the split moved to a task with none.

**Fix.** They are also counted by split.

**Cost.** None. A new master starts again from each task's own count.

**Tests.** `tests/bugs/hangs/long-scoring-kills-every-worker.py`, `Progress.LongScoringIsCutOffThreeTimesHoweverManyTasksCouldTryIt`.
