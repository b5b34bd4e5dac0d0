# The final check of a custom model

**The problem.** A custom model that [diverged in its last steps](bugs/late-divergence-in-large-steps-published.md) was published, with a loss of 4 to 23 in place of 0.48. A step reports its loss before its push, and its pull may lack the pushes before it. So a harmful end and a sound one can report the same losses, and no rule about them can work.

PyTorch modules and built-in models do not share the fault: the gate has their final weights score a sample of the training rows.

**The design.** Without `--eval`, the job's last order is a sample of its training rows. The master restarts one worker for it, since a program that has left its loop cannot enter it again. The new attempt finds its task retired, waits for the order inside `Join`, and then gets the sample as its only split. Its session drops every step before it is sent, so no row, push or tally can reach a ledger. The program needs no change, and may use a `Feed` or its own parser.

| Other way | Why not |
| --- | --- |
| Call the `score` function of `finish` | Most workers without `--eval` give none, and it would be a second path. |
| Let the worker that gets the order exit | The master counts that as a crash, and passes the order on, so every worker would exit in turn. |
| Let the worker start a copy of itself | Two sessions of one attempt would compete for the servers' connections. |
| Send the steps, and have servers ignore them | A fault there could change the model. A step that is never sent cannot. |

**Faults.** The master keeps no state for the check. Whenever the order is unanswered, and every running worker has trained, it restarts one. So a new master or a lost worker only repeats the check. The restart counts as no crash and no replacement.

**The limit.** `constant` objects at twice the job's mean loss. In a prototype, sound nights gave 0.48 to 0.49, the script's divergence 8.8 to 18, and one bad last step 1.6 to 2.6. The limit for the mean loss would have passed 1.6. Three things keep sound models from being refused:

- The sample grows from 4,000 rows until it has 250 clicks, and the limit rises if it has more clicks than its night.
- The loss is the median of five means. One row with half of a night's loss would otherwise refuse every night whose sample met it.
- A loss that grows by design, as with the step's number, is accepted once, and then remembered like other faults.

**What it costs.** One more start of the program, and a few steps. Jobs that report no loss skip it. A worker's outside effects happen again for the sampled rows, so `--no-final-check` opts out.

**A wrong economy.** The moving mean of late losses left the ledger. But it also covered workers without `--data`, which have no rows to be fed again, so [it came back for jobs without a final check](bugs/divergence-without-data-published.md).

**Tests.** `tests/cluster/test_gate_custom.py` has a last push that no step can see, and kills the worker and the master during the check.
`simulate --final-check` has the master restart a worker under every weather. Its audit fails if an attempt that has trained gets the order, or if the dropped step reaches the model.

## What no check can see

A worker without `--data`, or with `--no-final-check`, can still publish a model that its last pushes ruined, unless it is scored with `--eval`.

Take two such workers that send the same bytes: the same pulls, pushes and losses, up to the same last step. In one, the last push is a gradient of the worker's loss. In the other, the loss is another function, which agrees with the first at every set of weights that was pulled, and is huge at the final ones. The first model must be published, and the second must not.

Only the worker knows its loss, so only running it on the final weights can tell them apart. `--no-final-check` forbids that. A worker without `--data` may have consumed a stream, or may send a message for each step, so running it again is either impossible or does harm. Refusing all such jobs would end every worker that makes its own rows.

A second reader agreed only for `--no-final-check`. A worker without `--data` could score the final weights before it exits, if the client asked it to. So that case is an open bug, which `tests/bugs/modules/last-push-without-data-is-published.py` shows.

## The finer rules

The check's only split is a sample of 4,000 to 100,000 training rows, or five steps' worth if that is more. None of its rows count as trained. Without a final check, the gate judges the losses of the last steps.
