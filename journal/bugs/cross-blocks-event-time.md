# A module with a cross could not take up `--event-time`

**Found by** a model acting as a tester, as a lead.

**Cause.** A module with a cross is given every column, so its time had been read as a category that nothing used, and a warm start refuses a change of type. Behind that lay a second refusal: a new feature goes before the crosses, and a custom worker's columns must keep their places.

**Fix.** A category that the module neither embeds nor crosses may become the event time. That counts as a change of type, so nights are compared across it as across any other. A module finds columns by name, so they must stay, but may move.

**Test.** `tests/bugs/modules/cross-blocks-event-time.py`, which failed before.

**Left.** A custom worker does know its columns by place, so its series with a cross still cannot gain a column: `tests/bugs/columns/cross-keeps-worker-from-gaining-column.py`. Every reader relies on crosses coming last. The cure would be a stored order in which the client library shows the columns. We did not build it, and the refusal now names `--ignore`.
