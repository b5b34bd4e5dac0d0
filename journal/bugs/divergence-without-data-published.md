# A custom model without `--data` that diverges late was published

**Reproduced by** a model acting as a tester.

**How it shows.** A worker makes its own rows and reports each step's loss. In the last 20 of 1,000 steps its rate is a thousand times too high. The job exits 0, and the current model's loss goes from 0.48 to 5.89. Release 0.5.0 refuses the same night with exit 3, so this is a regression.

**Cause.** [The final check](../final-check.md) replaced the rule about late losses. It feeds training rows to the worker again, and a job without `--data` has none. Only the mean loss is judged, and 980 sound steps hide the rest.

**Fix.** The [late loss](custom-divergence-published.md) is back, and is judged only if nothing has scored the final weights: without `--data`, and under `--no-final-check`. It refuses this night, whose steps report the harm. It cannot refuse [one whose last pushes no step sees](late-divergence-in-large-steps-published.md), which release 0.5.0 could not either.

**Why not a final check without `--data`.** Such a program chooses its own rows and ends at a step of its own choice, so a new attempt would run no step.

**Test.** `tests/bugs/modules/divergence-without-data-published.py`.
