# A custom model without `--data` that diverges late is published

**Open.** Reproduced by a model acting as a tester.

**How it shows.** A worker makes its own rows and reports each step's loss. In the last 20 of 1,000 steps its rate is a thousand times too high. The job exits 0, and the current model's loss goes from 0.48 to 5.89. Release 0.5.0 refuses the same night with exit 3, so this is a regression.

**Cause.** [The final check](../final-check.md) replaced the rule about late losses. It feeds training rows to the worker again, and a job without `--data` has none. Only the mean loss is judged, and 980 sound steps hide the rest.

**A possible fix, not tried.** Bring back the rule about late losses for jobs that get no final check. It would refuse this night, whose steps report the harm, but not [one whose last pushes no step sees](late-divergence-in-large-steps-published.md).

**Test.** `tests/bugs/modules/divergence-without-data-published.py`.
