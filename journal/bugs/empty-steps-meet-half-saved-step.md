# Empty steps meet a half-saved step

**Found by** a model, from reading the client's manual beside the code. A worker with a `Feed` committed empty steps up to `pace.mean_steps`, as the manual suggests. After one lost machine, `commit` threw in every attempt.

**Cause.** A new attempt is behind the others, so the pace asked for an empty step where a half-saved one had to be redone. `FeedState` also counted only its own steps, so it looked up the wrong one after any that was committed without it.

**Fix.** `mean_steps` is at most the task's own step while that step is to be redone. `FeedState` never falls behind the session's count.

**Cost.** Such a task catches up a step or two later.

**Test.** `tests/bugs/exactly-once/empty-steps-meet-half-saved-step.py`.
